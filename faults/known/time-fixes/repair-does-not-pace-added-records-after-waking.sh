#!/usr/bin/env bash
# The corrections of a repair give what the new code would have published (history.md; P96). Here one ordered file is
# followed at parallelism 3. It falls idle, and wakes with records that production's filter drops and the fix lets through.
# CONTROL=1 has idle=1h. WIDTH=1 passes too.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Visits.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Visits implements PipelineDefinition {
  public record Click(String user, long ts, long till) {}
  public record Visit(String user, long end, long clicks) {}
  public void define(Pipeline p) {
    p.read("clicks", Click.class).eventTime(Click::ts, Duration.ZERO).filter(c -> c.till() == 1).keyBy(Click::user)
        .process("visits", Long.class, Visit.class,
            (click, state, out) -> { state.set(state.orElse(0L) + 1); state.wakeAt(state.time() + 2500); },
            (user, state, out) -> { out.emit(new Visit(user, state.time(), state.orElse(0L))); state.set(0L); })
        .writeTo("visits");
  }
}
J
build bug Visits; build fix Visits 's/till() == 1/till() >= 1/'
# clicks FROM TO [FIELD]: one a second, by five users in turn, so each click is a visit of its own.
clicks() { for i in $(seq $1 $2); do echo "{\"user\":\"u$((i % 5))\",\"ts\":$((1767225600000 + i * 1000))${3-,\"till\":1}}"; done; }
add() { cat >new; cat new >>in/a.jsonl; }
mkdir in; clicks 0 9 | add
up 1
idle=1s; [ -z "${CONTROL:-}" ] || idle=1h
for name in bug fix; do
  "$R" submit $name.jar --name $name --epoch 1s --parallelism "${WIDTH:-3}" --in "clicks=$D/in?follow=true&idle=$idle" \
    --out "visits=$D/$name-out" >/dev/null || broken "no pipeline"
done
within 40 has_lines 7 bug-out && within 40 has_lines 7 fix-out || broken "no output"
sleep 4
clicks 10 300 ',"till":2' | add
within 40 has_lines 298 fix-out || broken "no more output"
sleep 7
"$R" repair bug --code fix.jar --from-epoch 1 --stop -o mended >said 2>&1 || broken "no repair: $(<said)"
grep -v ^running said
of() { jq -r "select(.action == \"$1\" and .output == \"visits\").line" mended/corrections.jsonl; }
comm -23 <({ cat bug-out/*; of add; } | sort) <(of withdraw | sort) >got; sort fix-out/* >want
cmp -s got want && right "the corrected output is that of a real run of the fix"
wrong "repair exits with 0; a real run of the fix has $(wc -l <want), the corrected output $(wc -l <got), such as $(comm -23 got want | head -1)"
