#!/usr/bin/env bash
# A replay that ends by Ctrl-C, or whose reader goes away (`| head`), leaves its scratch folder in the temporary folder for good.
# The same folder takes spilled production state in try, repair and audit. Right: nothing is left.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Count.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Count implements PipelineDefinition {
  public record Visit(String user) {}
  public void define(Pipeline p) {
    p.read("visits", Visit.class).untimed().keyBy(Visit::user).process("count", Long.class, Long.class, (visit, state, out) -> {
      /*PAUSE*/ out.emit(state.set(state.orElse(0L) + 1));
    }).writeTo("out");
  }
}
JAVA
build app Count; build slow Count 's#/\*PAUSE\*/#System.err.println("begun"); java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);#'
up 1 --memory 64m
mkdir in scratch; seq 100000 | sed 's/.*/{"user":"user-&"}/' >in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --epoch 1m --in visits=in --out out=out --wait >/dev/null 2>&1 || broken "submit"
"$R" fetch p --operator count --epoch 1 --task 0 -o it.bundle >/dev/null || broken "fetch"
export JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=$D/scratch
"$R" replay it.bundle --print 2>/dev/null | head -1 >/dev/null
"$R" try p --code slow.jar >log 2>&1 & TRY=$!; STARTED+=($!)
within 30 grep -q begun log || broken "try did not start"
kill $TRY; wait $TRY # A background job ignores SIGINT; the JVM treats SIGTERM in the same way.
[ -z "$(ls scratch)" ] && right "nothing is left"
wrong "expected an empty temporary folder; got $(ls scratch | paste -sd' ')"
