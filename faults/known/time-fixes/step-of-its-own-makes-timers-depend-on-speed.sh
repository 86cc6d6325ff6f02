#!/usr/bin/env bash
# One ordered file at parallelism 2. With `.operator(name)` before a process, its timers are overtaken by later records at some speeds of reading.
# The step's task that has no records still passes watermarks on, so the process takes its input for a merge. CONTROL=1 leaves the step out.
# Right: "Given one partition whose records are in order of time, an operator gives the same results however fast the input is read."
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Shops.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Shops implements PipelineDefinition {
  public record Event(String kind, String order, long ts) {}
  public record Quiet(String shop, long at) {}
  public void define(Pipeline p) {
    Flow<Event> all = p.read("in", Event.class).eventTime(Event::ts, Duration.ZERO);
    Flow<Event> sales = all.filter(e -> e.kind().equals("payment"));
    if (!p.parameter("control").equals("1")) {
      sales = sales.operator("sales");
    }
    sales.keyBy(e -> "shop").process("watch", Long.class, Quiet.class,
        (sale, state, out) -> state.wakeAt(sale.ts() + 60_000), (shop, state, out) -> out.emit(new Quiet(shop, state.time()))).writeTo("out");
  }
}
JAVA
build app Shops; mkdir in; up 1
for i in $(seq 1 300); do printf '{"kind":"%s","order":"o%d","ts":%d}\n' order $i $((i * 300000)) payment $i $((i * 300000 + 1000)); done >in/a.jsonl
for run in 'fast in' 'slow in?rate=100'; do
  "$R" submit app.jar --name "${run% *}" --parallelism 2 --set "control=${CONTROL:-0}" --in "in=${run#* }" --out "out=${run% *}" --wait >said 2>&1 || broken "$(<said)"
done
has_lines 1 fast || broken "no output"
diff -q <(sort fast/*) <(sort slow/*) >/dev/null && right "the same $(cat fast/* | wc -l) alerts at both speeds"
wrong "$(cat fast/* | wc -l) alerts when read fast, and $(cat slow/* | wc -l) when read slowly"
