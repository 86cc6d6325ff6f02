#!/usr/bin/env bash
# One task follows a nearly empty file, a, and a file b with ten windows' records. A cleaner deletes b once it is committed. Then a becomes idle.
# Right: b's windows are published, as "an idle partition holds no window back". They stay open until some later input comes.
# CONTROL=1 leaves b in place.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Counts.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Counts implements PipelineDefinition {
  public record Event(String key, long ts) {}
  public void define(Pipeline p) {
    p.read("in", Event.class).eventTime(Event::ts, Duration.ZERO).keyBy(Event::key).window(Windows.tumbling(Duration.ofSeconds(1))).lateTo("late")
        .aggregate("count", Event.class, Aggregate.count(), (key, window, count) -> new Event(key, count)).writeTo("out");
  }
}
J
events() { printf "{\"key\":\"$1\",\"ts\":%d}\n" $(seq $2 1000 $3) >>in/$1.jsonl; }
build app Counts; up 1; mkdir in; events a 0 1000; events b 0 10000
"$R" submit app.jar --name p --parallelism ${TASKS:-1} --epoch 1s --in 'in=in?follow=true&idle=10s' --out out=out --out late=late >said 2>&1 || broken "$(<said)"
within 8 has_lines 2 || broken "no windows"; sleep 1
[ -n "${CONTROL:-}" ] || rm in/b.jsonl
within 30 has_lines 12 && right "all 12 windows that b's last record passed are published"
"$R" status p; wrong "expected 12 windows; got $(cat out/* | wc -l)"
