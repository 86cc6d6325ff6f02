#!/usr/bin/env bash
# One ordered partition is united with an input whose only file is idle, before a hosted function that sets only event-time timers. The pipeline is stopped, gets a backlog, and resumes.
# Right: each of the backlog's 200 silences gives its timeout, since the pipeline sets no clock timer. With CONTROL=1 the idle input has no file.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/../admitted/common.sh"
cat >Watch.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import dev.reprise.flink.*;
import java.time.Duration;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.*;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
public final class Watch implements PipelineDefinition {
  public static class Silence extends KeyedProcessFunction<Long, Long, Long> {
    ValueState<Long> due;
    public void open(OpenContext c) { due = getRuntimeContext().getState(new ValueStateDescriptor<>("due", Long.class)); }
    public void processElement(Long t, Context c, Collector<Long> out) throws Exception {
      if (due.value() != null) c.timerService().deleteEventTimeTimer(due.value());
      due.update(t + 40); c.timerService().registerEventTimeTimer(t + 40);
    }
    public void onTimer(long t, OnTimerContext c, Collector<Long> out) { out.collect(t); }
  }
  public void define(Pipeline p) {
    var type = FlinkType.of(Long.class);
    new FlinkJob(p).from(p.read("in", Long.class).eventTime(t -> t, Duration.ZERO).union(p.read("other", Long.class).eventTime(t -> t, Duration.ZERO)), type)
        .keyBy(type, t -> t % 2).process("watch", type, new Silence()).flow().writeTo("out");
  }
}
JAVA
build_hosted app Watch; up 1 --memory 64m; mkdir in other; [ -n "${CONTROL:-}" ] || touch other/a
printf '%d\n' 1000 1101 >in/a
submit app.jar --parallelism 1 --epoch 500ms --in 'in=in?follow=true&idle=never' --in 'other=other?follow=true&idle=20s' --out out=out
within 60 has_lines 1 || broken "the other input does not fall idle"
run stop p; seq 1202 101 21301 >>in/a; run resume p
within 20 has_lines 201 && right "every silence has its timeout"
wrong "of 201 timeouts, there are $(lines)"
