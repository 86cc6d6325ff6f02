#!/usr/bin/env bash
# One ordered partition is united with an input whose only file is idle. The pipeline, which has clock timers, is stopped, gets a backlog, and resumes.
# Right: each of the backlog's 200 silences gives its timeout. With CONTROL=1 the idle input has no file.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/../admitted/common.sh"
cat >Watch.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Watch implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("in", Long.class).eventTime(t -> t, Duration.ZERO).union(p.read("other", Long.class).eventTime(t -> t, Duration.ZERO))
        .keyBy(Long.class, t -> t % 2).keeping(StateField.clockTimers("alarms", Long.class))
        .process("watch", Long.class, Long.class, (t, state, out) -> state.wakeAt(t + 40), (key, state, out) -> out.emit(state.time()))
        .writeTo("out");
  }
}
JAVA
build app Watch; up 1 --memory 64m; mkdir in other; [ -n "${CONTROL:-}" ] || touch other/a
printf '%d\n' 1000 1101 >in/a
submit app.jar --parallelism 1 --epoch 500ms --in 'in=in?follow=true&idle=never' --in 'other=other?follow=true&idle=20s' --out out=out
within 60 has_lines 1 || broken "the other input does not fall idle"
run stop p; seq 1202 101 21301 >>in/a; run resume p
within 20 has_lines 201 && right "every silence has its timeout"
wrong "of 201 timeouts, there are $(lines)"
