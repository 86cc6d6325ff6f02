#!/usr/bin/env bash
# Each payment is counted for its branch. A fix also counts large ones for the head office, and the only large one is another branch's.
# Right: on the chain of the head office's line, the count rises to 2, or the replay cannot verify. The chain lacks that payment, which did send a record, so the replay says "identical".
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Counts.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Counts implements PipelineDefinition {
  public record Payment(String account, String branch, long amount) {}
  public record Count(String branch, long n) {}
  public void define(Pipeline p) {
    p.read("in", Payment.class).untimed().keyBy(Payment::account)
        .process("post", Long.class, String.class, (it, state, out) -> { out.emit(it.branch()); if (it.amount() > 100) out.emit("head"); })
        .keyBy(it -> it)
        .process("count", Long.class, Count.class, (it, n, out) -> out.emit(new Count(it, n.set(n.orElse(0L) + 1))))
        .writeTo("out");
  }
}
JAVA
build app Counts 's/> 100/> 9999/'; build fix Counts; mkdir in; up 1
printf '%s\n' '{"account":"bob","branch":"west","amount":500}' '{"account":"ann","branch":"head","amount":5}' >in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 || broken "$(<said)"
"$R" fetch p --chain "$("$R" find p --field branch=head 2>/dev/null | cut -d' ' -f1)" -o chain.bundle >said 2>&1 || broken "$(<said)"
"$R" replay chain.bundle --code fix.jar --print >said 2>&1
[ $? = 3 ] && grep -q -e --wide said && right "the replay cannot verify"
grep -qF '"head","n":2' said && right "the count rises"
wrong "a real run of the fix counts 2 for the head office, but the replay says: $(<said)"
