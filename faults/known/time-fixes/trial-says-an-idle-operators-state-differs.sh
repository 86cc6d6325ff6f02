#!/usr/bin/env bash
# A quiet input feeds two windows and a step with timers, which are moved on for a live input.
# `try` with a parameter that nothing uses can say "diverged", since an idle operator's state differs, though no line does.
# Right: it says "identical".
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Seconds.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Seconds implements PipelineDefinition {
  public record Event(String key, long ts) {}
  static final StateField<TimerState<Long>> DUE = StateField.timers("due", Long.class);
  public void define(Pipeline p) {
    p.parameter("unused", "0");
    var quiet = p.read("quiet", Event.class).eventTime(Event::ts, Duration.ZERO);
    var delayed = count("second", false, count("first", true, quiet)).keyBy(Event::key).keeping(DUE)
        .process("delay", Long.class, Event.class,
            (event, state, out) -> state.get(DUE).set(state.time(), state.time() + 700),
            (key, state, out) -> out.emit(new Event(key, state.time())));
    count("last", true, delayed.union(p.read("live", Event.class).eventTime(Event::ts, Duration.ZERO))).writeTo("out");
  }
  static Flow<Event> count(String name, boolean spread, Flow<Event> in) {
    var seconds = in.keyBy(Event::key).window(Windows.tumbling(Duration.ofSeconds(1)));
    return (spread ? seconds.spreading(key -> key.length() < 3) : seconds)
        .aggregate(name, Event.class, Aggregate.count(), (key, window, count) -> new Event(key, window.end() - 1));
  }
}
JAVA
# give INPUT TIME
give() { printf "{\"key\":\"k%d\",\"ts\":$2}\n" $(seq 0 19) >>"$1/a.jsonl"; }
build app Seconds; mkdir quiet live; up 1
give quiet 9000; give quiet 10339; give live 10400
for p in p q r; do
  cp -r live live-$p
  "$R" submit app.jar --name $p --parallelism 3 --epoch 500ms --in 'quiet=quiet?follow=true&idle=1s' --in "live=live-$p?follow=true&idle=never" --out out=$p >said 2>&1 || broken "$(<said)"
  give live-$p 50000; give live-$p 100000
done
for p in p q r; do within 30 has_lines 60 $p || broken "$p did not move on"; done
for p in p q r; do "$R" stop $p >said 2>&1 || broken "$(<said)"; done
for p in p q r; do
  "$R" try $p --set unused=1 >said 2>progress && continue
  grep -q 'the state of .* differs' said && wrong "$(<said)"
  broken "$(cat said progress)"
done
right "all three trials are identical"
