#!/usr/bin/env bash
# A task reads the clock at each record. Its node is drained, and the task moves to one whose clock is 3 s behind.
# Right: the clock never falls within the task. With CONTROL=1 both clocks are right. It needs libfaketime, or LIBFAKETIME naming it.
# Marks: race faketime
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
for FAKE in "${LIBFAKETIME:-}" /usr/lib/*/faketime/libfaketimeMT.so.1; do [ -f "$FAKE" ] && break; done; [ -f "$FAKE" ] || broken "no libfaketime"
cat >Pauses.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Pauses implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("in", Long.class).untimed().keyBy(Long.class, n -> 0L).process("pause", Long.class, Long.class, (n, state, out) -> {
      long now = System.currentTimeMillis();
      out.emit(now - state.orElse(now));
      state.set(now);
    }).writeTo("out");
  }
}
J
build pauses Pauses; up 1 --memory 128m; mkdir in; seq 1000000 >in/a.jsonl
"$R" submit pauses.jar --name p --parallelism 1 --epoch 1s --in 'in=in?rate=100' --out out=out >said 2>&1 || broken "$(<said)"
within 30 has_lines 100 || broken "no output"
[ -n "${CONTROL:-}" ] && skew=+0 || skew=-3
LD_PRELOAD=$FAKE FAKETIME=$skew FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 \
  "$R" node --dir "$D/second" --memory 128m >second.log 2>&1 & STARTED+=($!)
both_up() { [ "$("$R" nodes --json | wc -l)" = 2 ]; }
within 60 both_up || broken "no second node"
"$R" drain "$(<c/node-0/address)" >said 2>&1 || broken "$(<said)"
within 30 has_lines $(($(cat out/* | wc -l) + 500)) || broken "no output after the drain"
[ "$("$R" status p --json | jq .attempt)" = 1 ] || broken "the pipeline restarted"
least=$(sort -n out/* | head -n 1)
((least >= 0)) && right "the clock never fell"
wrong "with no restart, one record's clock was ${least#-} ms before that of the record before it"
