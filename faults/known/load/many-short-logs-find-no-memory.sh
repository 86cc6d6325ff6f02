#!/usr/bin/env bash
# One node with 16 MiB for logs runs 13 operators of 8 tasks, at 100 short records a second, with no fault and a store that keeps up.
# Right: no epoch is a gap, as its logs come to about 100 kB. With CONTROL=1 each operator has 2 tasks.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Steps.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Steps implements PipelineDefinition {
  public void define(Pipeline p) {
    var flow = p.read("in", Long.class).untimed();
    for (int step = 0; step < 12; step++) {
      flow = flow.keyBy(n -> "k" + n % 1000).process("step" + step, Long.class, Long.class, (n, state, out) -> out.emit(n + 1));
    }
    flow.writeTo("out");
  }
}
J
build steps Steps; up 1 --memory "${MEMORY:-32m}"; mkdir in; seq 1500 >in/a.jsonl
tasks=${TASKS:-8}; [ -z "${CONTROL:-}" ] || tasks=2
timeout 200 "$R" submit steps.jar --name p --parallelism $tasks --epoch 1s --in 'in=in?rate=100' --out out=out --wait >said 2>&1 || broken "$(<said)"
has_lines 1500 || broken "some lines are missing"
settled() { "$R" captures p --json >epochs && ! grep -q '"pending"' epochs; }
within 30 settled || broken "captures stay pending"
gaps=$(grep -c 'ran out of room' epochs)
((gaps == 0)) && right "none of $(wc -l <epochs) epochs is a gap"
wrong "$gaps of $(wc -l <epochs) epochs are gaps for want of room, with no fault"
