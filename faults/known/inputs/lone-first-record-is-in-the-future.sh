#!/usr/bin/env bash
# An input's first record is two years ahead, and is committed before any other comes. All that follow are late.
# Right: the first is refused, or the others are on time.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Counts.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Counts implements PipelineDefinition {
  public record Event(String key, long ts) {}
  public void define(Pipeline p) {
    var events = p.read("in", Event.class).eventTime(Event::ts, Duration.ZERO);
    events.writeTo("out");
    events.keyBy(Event::key).window(Windows.tumbling(Duration.ofSeconds(1))).lateTo("late")
        .aggregate("count", Event.class, Aggregate.count(), (key, window, count) -> new Event(key, count)).writeTo("counts");
  }
}
JAVA
event() { echo "{\"key\":\"k\",\"ts\":$(($(date +%s%3N) + $1))}" >>in/a.jsonl; }
build app Counts; up 1; mkdir in; event $((730 * 86400000))
"$R" submit app.jar --name p --parallelism 1 --epoch 1s --in 'in=in?follow=true' --out out=out --out counts=counts --out late=late >said 2>&1 || broken "$(<said)"
within 40 has_lines 1 || { "$R" status p | grep -q "in the future" && right "it was refused"; broken "no output"; }
event 0; within 40 has_lines 2 || broken "the second record was not read"
within 10 has_lines 1 late || right "the second record is on time"
wrong "expected the second record to be on time; it is late"
