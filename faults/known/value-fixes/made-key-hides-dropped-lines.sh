#!/usr/bin/env bash
# The code makes the whole key, by putting a name into capitals, and a filter drops lines wrongly. A chain takes only those dropped lines that have its key's text, so it lacks them.
# A replay of the fix then gives a count that the fixed pipeline would not. Right: it counts all four lines. With WIDE=1 the fetch has --wide, which is right.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >App.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.util.Locale;
public final class App implements PipelineDefinition {
  public record Sale(String name, int amount) {}
  public record Count(String name, long n) {}
  public void define(Pipeline p) {
    p.read("in", Sale.class).untimed().filter(it -> it.amount() >= 2).keyBy(it -> it.name().toUpperCase(Locale.ROOT))
        .process("count", Long.class, Count.class, (it, n, out) -> out.emit(new Count(it.name(), n.set(n.orElse(0L) + 1)))).writeTo("out");
  }
}
J
build app App; build fix App 's/>= 2/>= 0/'; up 1 --memory 64m; mkdir in
printf '{"name":"ann","amount":%d}\n' 0 1 2 3 >in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 || broken "$(<said)"
id=$("$R" find p --field n=2 | grep -o '^count\S*') && "$R" fetch p --chain "$id" ${WIDE:+--wide} -o chain >/dev/null || broken "no chain"
"$R" replay chain --code fix.jar --print >lines 2>said
grep -q '"n":2' lines || broken "no replay: $(<said)"
grep -q '"n":4' lines && right "the replay counted all four lines"
wrong "the replay ended with $(tail -1 lines), and said: $(<said)"
