#!/usr/bin/env bash
# A quiet input's window is united with a live input before a second window. Production drops the quiet record, and publishes the live minutes.
# `try --corrections` (the run of `repair`) is asked about a filter that no longer drops the quiet record.
# Right: the corrections lead to what a real run of the fix, beside it, has published. CONTROL=1 has no quiet record.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Minutes.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Minutes implements PipelineDefinition {
  public record Event(String key, long ts, long n) {}
  public void define(Pipeline p) {
    var minute = Windows.tumbling(Duration.ofMinutes(1));
    long least = Long.parseLong(p.parameter("least"));
    var quiet = p.read("quiet", Event.class).eventTime(Event::ts, Duration.ofMillis(Long.parseLong(p.parameter("lag")))).filter(e -> e.n() >= least).keyBy(Event::key).window(minute).lateTo("late")
        .aggregate("first", Event.class, Aggregate.count(), (key, window, count) -> new Event(key, window.start(), count));
    p.read("live", Event.class).eventTime(Event::ts, Duration.ZERO).union(quiet).keyBy(Event::key).window(minute).lateTo("late")
        .aggregate("second", Event.class, Aggregate.sum(Event::n), (key, window, sum) -> new Event(key, window.start(), sum)).writeTo("out");
  }
}
JAVA
build app Minutes; mkdir quiet live; up 1
events() { printf "{\"key\":\"$2\",\"ts\":%d,\"n\":1}\n" "${@:3}" >>$1/a.jsonl; }
: >quiet/a.jsonl; [ -n "${CONTROL:-}" ] || events quiet q 1000; events live l $(seq 0 60000 600000)
go() { "$R" submit app.jar --name $1 --set lag=$2 --set least=$3 --parallelism ${P:-1} --epoch 1s --in 'quiet=quiet?follow=true&idle=1s' --in 'live=live?follow=true&idle=never' --out late=$1-late --out out=$1 >said 2>&1 || broken "$(<said)"; }
go bug 0 5; go fix 0 0; set=least=0
within 30 has_lines 10 bug && within 30 has_lines 10 fix || broken "no minutes"; sleep 3
events live l 660000 720000; within 30 has_lines 12 bug && within 30 has_lines 12 fix || broken "no minutes"; sleep 3
"$R" try bug --set $set --from-epoch 1 --corrections changes.jsonl >said 2>&1; (($? < 2)) || broken "$(<said)"
real=$(sort <(cat bug/*) <(cat bug/*) <(cat fix/*) | uniq -c | grep -c '^ *2 '); withdrawn=$(grep -c '"action":"withdraw"' changes.jsonl)
((withdrawn == real)) && right "the corrections withdraw $real lines, as a real run does"
wrong "a real run of the fix lacks $real of the published lines; the corrections withdraw $withdrawn"
