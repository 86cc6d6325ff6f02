#!/usr/bin/env bash
# A key's second record comes 15,000 timers of 1 ms after its first, in an input that another one waits for. Epochs are to last 1 s.
# Right: the timers' results come out over many epochs. With CONTROL=1 neither input waits for the other.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Ticks.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Ticks implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("later", Long.class).untimed().writeTo("copies");
    p.read("first", Long.class).eventTime(time -> time, Duration.ZERO).keyBy(_ -> "meter")
        .process("tick", Long.class, Long.class,
            (time, state, out) -> { if (time == 0) state.wakeAt(1); },
            (meter, state, out) -> {
              java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
              out.emit(state.time());
              if (state.time() < 15_000) state.wakeAt(state.time() + 1);
            })
        .writeTo("out");
  }
}
J
build ticks Ticks; up 1; mkdir first later; printf '0\n20000\n' >first/a.jsonl; echo 1 >later/a.jsonl
order='?after=first'; [ -z "${CONTROL:-}" ] || order=
timeout 200 "$R" submit ticks.jar --name p --parallelism 2 --epoch 1s --in first=first --in "later=later$order" --out out=out --out copies=copies --wait >said 2>&1 || broken "$(<said)"
has_lines 15000 || broken "some ticks are missing"
most=$(grep -c '' out/*.jsonl /dev/null | sed -nE 's/.*-e([0-9]+)-a.*:([0-9]+)$/\1 \2/p' | awk '{n[$1] += $2} END {for (e in n) print n[e]}' | sort -n | tail -1)
((most <= 7500)) && right "no epoch had more than $most of the 15000 ticks"
wrong "expected epochs of about 1 s; one epoch had $most of the 15000 ticks"
