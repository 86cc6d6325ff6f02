#!/usr/bin/env bash
# One ordered file at parallelism 1. Some invoices are overdue when they come, so their timer is in the past. A window counts the reminders.
# Right: "Given one partition whose records are in order of time, an operator gives the same results however fast the input is read."
# Whether such a reminder is late goes by the last watermark that was shipped, and not by the one that its operator had. CONTROL=1 has no invoice overdue.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Invoices.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Invoices implements PipelineDefinition {
  public record Invoice(String id, long ts, long due) {}
  public record Reminder(String id) {}
  public record Count(long end, long reminders) {}
  public void define(Pipeline p) {
    p.read("in", Invoice.class).eventTime(Invoice::ts, Duration.ZERO).keyBy(Invoice::id)
        .process("remind", Long.class, Reminder.class,
            (invoice, state, out) -> state.wakeAt(invoice.due()), (id, state, out) -> out.emit(new Reminder(id)))
        .keyBy(it -> "all").window(Windows.tumbling(Duration.ofMinutes(1))).lateTo("late")
        .aggregate("minutes", Count.class, Aggregate.count(), (key, window, count) -> new Count(window.end(), count)).writeTo("out");
  }
}
JAVA
build app Invoices; mkdir in; up 1
overdue=$((${CONTROL:-0} ? 0 : 300000))
for i in $(seq 1 300); do ts=$((1700000000000 + i * 60000)); echo "{\"id\":\"i$i\",\"ts\":$ts,\"due\":$((i % 3 ? ts + 300000 : ts - overdue))}"; done >in/a.jsonl
for run in 'fast in' 'slow in?rate=50'; do
  "$R" submit app.jar --name "${run% *}" --parallelism 1 --in "in=${run#* }" --out "out=${run% *}" --out "late=${run% *}-late" --wait >said 2>&1 || broken "$(<said)"
done
has_lines 1 fast || broken "no output"
diff -q <(sort fast/*) <(sort slow/*) >/dev/null && right "the same counts at both speeds"
wrong "of 300 reminders, $(cat fast-late/* 2>/dev/null | wc -l) are left out as late when read fast, and $(cat slow-late/* 2>/dev/null | wc -l) when read slowly"
