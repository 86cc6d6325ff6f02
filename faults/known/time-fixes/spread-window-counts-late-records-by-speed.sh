#!/usr/bin/env bash
# One file feeds a window with `spreading`, at a parallelism of 1. The file is in order, but a step sets timers for times
# already past, whose results are late. A fast run counts more of them than a slow one, and lateTo gets the rest. None is lost.
# Right: as without spreading, both runs publish the same lines. CONTROL=1 leaves the spreading out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Seconds.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Seconds implements PipelineDefinition {
  public record Event(String key, long ts) {}
  public record Total(String key, long start, long count) {}
  public void define(Pipeline p) {
    var seconds = p.read("in", Event.class).eventTime(Event::ts, Duration.ZERO).keyBy(Event::key)
        .process("overdue", Long.class, Event.class,
            (event, state, out) -> state.wakeAt(state.time() - 500),
            (key, state, out) -> out.emit(new Event(key, state.time())))
        .keyBy(Event::key).window(Windows.tumbling(Duration.ofSeconds(1)));
    if (p.parameter("control").equals("0")) seconds = seconds.spreading("hot"::equals);
    seconds.lateTo("late").aggregate("seconds", Total.class, Aggregate.count(), (key, window, count) -> new Total(key, window.start(), count)).writeTo("out");
  }
}
JAVA
build app Seconds; mkdir in; up 1
printf '{"key":"hot","ts":%d}\n{"key":"cold","ts":%d}\n' $(seq 10000 100 29900) >in/a.jsonl
# run NAME INPUT
run() {
  "$R" submit app.jar --name "$1" --parallelism 1 --set "control=${CONTROL:-0}" --in "in=$2" --out "out=$1/out" --out "late=$1/late" --wait >said 2>&1 || broken "$(<said)"
  sort "$1"/*/*.jsonl >"$1.lines" || broken "$1 published nothing"
  [ "$(jq -s 'map(.count // 1) | add' "$1.lines")" = 200 ] || broken "$1 lost or repeated records, which is another bug"
}
run fast in; run slow 'in?rate=40'
late="of 200 records, $(grep -c '"ts"' fast.lines) were late in the fast run and $(grep -c '"ts"' slow.lines) in the slow one"
cmp -s fast.lines slow.lines && right "$late"
wrong "$late"
