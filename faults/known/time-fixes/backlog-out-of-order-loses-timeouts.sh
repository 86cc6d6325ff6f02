#!/usr/bin/env bash
# One file has 400 pings, each followed by a silence of its device. Every other ping has a second just behind it, which is within the input's lag.
# Right: the backlog gives each silence its timeout, as slow input does. With CONTROL=1 the file is in order.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/../admitted/common.sh"
cat >Watch.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Watch implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("in", Long.class).eventTime(t -> t, Duration.ofMillis(50)).keyBy(_ -> "device")
        .process("watch", Long.class, Long.class, (t, state, out) -> state.wakeAt(t + 40), (key, state, out) -> out.emit(state.time()))
        .writeTo("out");
  }
}
JAVA
build app Watch; up 1 --memory 64m; mkdir in; shift=-7; [ -z "${CONTROL:-}" ] || shift=7
seq 400 | awk -v s=$shift '{ print 1000 * $1; if ($1 % 2) print 1000 * $1 + s }' >in/a
submit app.jar --parallelism 1 --in in=in --out out=out --wait
(($(lines) == 400)) && right "every silence has its timeout"
wrong "of 400 timeouts, there are $(lines)"
