#!/usr/bin/env bash
# One ordered file at parallelism 1. 15,000 keys each set one timer, which takes 1 ms, and a window counts the alerts. The next records are
# of another key. Epochs are to last 1 s. Right: the alerts come out over many epochs, since "an epoch can end between two timers, however
# many are due" (docs/operators.md, "Timers"). With CONTROL=1 there is no window.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Ticks.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Ticks implements PipelineDefinition {
  public record Reading(String meter, long ts, boolean on) {}
  public record Tick(String meter, long ts) {}
  public void define(Pipeline p) {
    Flow<Tick> quiet = p.read("in", Reading.class).eventTime(Reading::ts, Duration.ZERO).keyBy(Reading::meter)
        .process("watch", Long.class, Tick.class,
            (reading, state, out) -> { if (reading.on()) state.wakeAt(reading.ts() + 60_000); },
            (meter, state, out) -> { java.util.concurrent.locks.LockSupport.parkNanos(1_000_000); out.emit(new Tick(meter, state.time())); });
    quiet.writeTo("out");
    quiet.keyBy(_ -> "all").window(Windows.tumbling(Duration.ofSeconds(1))).aggregate("count", Long.class, Aggregate.count(), (k, w, n) -> n).writeTo("counts");
  }
}
J
build ticks Ticks "${CONTROL:+/quiet.keyBy/d}"; up 1; mkdir in
{ seq 15000 | awk '{print "{\"meter\":\"m"$1"\",\"ts\":"$1",\"on\":true}"}'; seq 3 | awk '{print "{\"meter\":\"b\",\"ts\":"200000+$1",\"on\":false}"}'; } >in/a.jsonl
outs=(--out counts=counts); [ -z "${CONTROL:-}" ] || outs=()
timeout 200 "$R" submit ticks.jar --name p --parallelism 1 --epoch 1s --in in=in --out out=out "${outs[@]}" --wait >said 2>&1 || broken "$(<said)"
[ "$(cat out/*.jsonl | wc -l)" = 15000 ] || broken "there are $(cat out/*.jsonl | wc -l) alerts"
most=$(grep -c '' out/*.jsonl /dev/null | sed -nE 's/.*-e([0-9]+)-a.*:([0-9]+)$/\1 \2/p' | awk '{n[$1] += $2} END {for (e in n) print n[e]}' | sort -n | tail -1)
((most <= 7500)) && right "no epoch had more than $most of the 15000 alerts"
wrong "expected epochs of about 1 s; one epoch had $most of the 15000 timers of 1 ms"
