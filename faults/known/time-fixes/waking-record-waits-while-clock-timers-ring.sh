#!/usr/bin/env bash
# A device sends a heartbeat every 2 s, and then after 8 s, and a clock timer gives an alarm after 10 s without one. Its input falls idle in that gap, and so have the input's other files, some of which another task reads. Nothing restarts.
# Right: no alarm, since the device was never silent for 10 s. With CONTROL=1 the input never falls idle.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Pulse.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Pulse implements PipelineDefinition {
  static final StateField<TimerState<String>> SILENCE = StateField.clockTimers("silence", String.class);
  public void define(Pipeline p) {
    p.read("in", Long.class).eventTime(t -> t, Duration.ZERO)
        .keyBy(_ -> "device").keeping(SILENCE)
        .process("watch", Long.class, String.class,
            (t, state, out) -> {
              state.get(SILENCE).set("silent", System.currentTimeMillis() + 10_000);
              out.emit("waited " + (System.currentTimeMillis() - t));
            },
            (key, state, out) -> out.emit("alarm"))
        .writeTo("out");
  }
}
JAVA
build app Pulse; up 1 --memory 64m; mkdir in; touch in/{a,b,c,d,e,f}; idle=6s; [ -z "${CONTROL:-}" ] || idle=never
"$R" submit app.jar --name p --parallelism 2 --epoch 500ms --in "in=in?follow=true&idle=$idle" --out out=out >said 2>&1 || broken "$(<said)"
for pause in 2 2 2 2 8 7; do date +%s%3N >>in/a; sleep $pause; done
[ "$(cat out/* | grep -c waited)" = 6 ] || broken "a heartbeat is missing"
longest=$(cat out/* | grep -oP 'waited \K[0-9]+' | sort -n | tail -n 1)
grep -q alarm out/* && wrong "an alarm for a device that was never silent for 10 s: $(cat out/* | paste -sd ' ')"
right "no alarm. No heartbeat waited over $longest ms"
