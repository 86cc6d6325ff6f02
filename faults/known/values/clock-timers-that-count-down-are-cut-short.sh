#!/usr/bin/env bash
# At the end of input, a clock timer counts down in its key's value.
# Right: all five rounds fire. With CONTROL=1 there is one.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
cat >Countdown.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Countdown implements PipelineDefinition {
  static final long HOUR = 3_600_000;
  static final StateField<TimerState<Boolean>> TIMER = StateField.clockTimers("timer", Boolean.class);
  public void define(Pipeline p) {
    p.read("in", Long.class).untimed().keyBy(Long.class, n -> n).keeping(TIMER).process("down", Long.class, Long.class,
        (n, state, out) -> { state.set(n); state.get(TIMER).set(true, System.currentTimeMillis() + HOUR); },
        (key, state, out) -> { out.emit(state.orElse(0L)); if (state.set(state.orElse(0L) - 1) > 0) state.get(TIMER).set(true, System.currentTimeMillis() + HOUR); })
        .writeTo("out");
  }
}
J
build down Countdown; up 1; rounds=$(pick 5 1); echo "$rounds" | put in/a.jsonl
start down.jar --in in=in --out out=out --wait
has_lines "$rounds" && right "$(output)"
wrong "of $rounds rounds, only these fired: $(output)"
