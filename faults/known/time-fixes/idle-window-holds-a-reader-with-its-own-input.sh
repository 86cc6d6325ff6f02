#!/usr/bin/env bash
# An idle input's window has two readers. The second takes the first one's results, and also a live input that the first lacks.
# It can ask for no more than the first has, and the idle window holds the first, so nothing is published until the idle input wakes. Nothing is lost.
# Right: "an idle partition holds no window back", since each reader has a live input. CONTROL=1 leaves out the second reader's own input.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Minutes.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Minutes implements PipelineDefinition {
  public record Event(String key, long ts) {}
  static Flow<Event> minutes(Flow<Event> in, String name) {
    return in.keyBy(Event::key).window(Windows.tumbling(Duration.ofMinutes(1))).aggregate(name, Event.class, Aggregate.count(), (key, window, count) -> new Event(key, window.start()));
  }
  public void define(Pipeline p) {
    var quiet = minutes(p.read("quiet", Event.class).eventTime(Event::ts, Duration.ZERO), "rare");
    var first = minutes(p.read("live", Event.class).eventTime(Event::ts, Duration.ZERO).union(quiet), "first");
    var own = p.read("own", Event.class).eventTime(Event::ts, Duration.ZERO);
    if (!p.parameter("control").equals("1")) first = first.union(own);
    minutes(first.union(quiet), "second").writeTo("out");
  }
}
JAVA
build app Minutes; mkdir quiet live; up 1
echo '{"key":"q","ts":1000}' >quiet/a.jsonl
printf '{"key":"l","ts":%d}\n' $(seq 0 60000 600000) >live/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --epoch 1s --set "control=${CONTROL:-0}" --in 'quiet=quiet?follow=true&idle=1s' --in 'live=live?follow=true&idle=never' --in 'own=live?follow=true&idle=never' --out out=out >said 2>&1 || broken "$(<said)"
within 30 has_lines 9 && right "the live input's minutes are published"
got=$(cat out/* 2>/dev/null | wc -l); echo '{"key":"q","ts":600000}' >>quiet/a.jsonl
within 30 has_lines 9 || broken "nothing came even when the input woke"
wrong "$got minutes in 30 s, and all of them once the idle input woke"
