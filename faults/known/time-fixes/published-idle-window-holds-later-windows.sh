#!/usr/bin/env bash
# One input feeds a window, and falls idle with that window open. Its results are published, and also united with a live input before a second window.
# The second window waits for the first, so none of its windows closes until the idle input wakes. Nothing is lost.
# Right: "an idle partition holds no window back", so the live input's minutes are published.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Minutes.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Minutes implements PipelineDefinition {
  public record Event(String key, long ts) {}
  public void define(Pipeline p) {
    var minute = Windows.tumbling(Duration.ofMinutes(1));
    var quiet = p.read("quiet", Event.class).eventTime(Event::ts, Duration.ZERO).keyBy(Event::key).window(minute)
        .aggregate("first", Event.class, Aggregate.count(), (key, window, count) -> new Event(key, window.start()));
    quiet.writeTo("own");
    p.read("live", Event.class).eventTime(Event::ts, Duration.ZERO).union(quiet).keyBy(Event::key).window(minute)
        .aggregate("second", Event.class, Aggregate.count(), (key, window, count) -> new Event(key, window.start())).writeTo("out");
  }
}
JAVA
build app Minutes; mkdir quiet live; up 1
if [ -n "${CONTROL:-}" ]; then : >quiet/a.jsonl; else echo '{"key":"q","ts":1000}' >quiet/a.jsonl; fi
printf '{"key":"l","ts":%d}\n' $(seq 0 60000 600000) >live/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --epoch 1s --in 'quiet=quiet?follow=true&idle=1s' --in 'live=live?follow=true&idle=never' --out own=own --out out=out >said 2>&1 || broken "$(<said)"
within 20 has_lines 9 && right "the live input's minutes are published"
wrong "expected at least 9 minutes; got $(cat out/* 2>/dev/null | wc -l)"
