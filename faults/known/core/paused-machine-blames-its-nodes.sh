#!/usr/bin/env bash
# Three nodes are all paused for 8 s, as when their machine is migrated or suspended, and then go on together.
# They hang up on each other as they wake. The pipeline rolls back, and its leader leaves the other nodes out.
# Right: nodes "count only time in which they were running themselves, so a node that was paused ... blames nobody when it wakes" (docs/architecture.md).
# CONTROL=1 pauses them for 4.8 s, which is also beyond the 4.5 s after which a silent node is given up.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Count.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Count implements PipelineDefinition {
  public record Sale(long shop) {}
  public void define(Pipeline p) {
    p.read("sales", Sale.class).untimed().keyBy(Long.class, Sale::shop).process("count", Long.class, Sale.class, (sale, state, out) -> out.emit(sale)).writeTo("out");
  }
}
J
build count Count; up 3; mkdir in; printf '{"shop":%d}\n' $(seq 100) > in/a.jsonl
"$R" submit count.jar --name p --parallelism 3 --epoch 1s --in 'sales=in?follow=true' --out out=out >/dev/null || broken submit
place() { "$R" status p --json | jq -c '{attempt, nodes: (.nodes | length)}'; }
on_all() { [ "$(place | jq .nodes)" = 3 ]; }
within 60 on_all && within 60 has_lines 100 || broken "the pipeline does not run on three nodes"
before=$(place); nodes=$(for n in 0 1 2; do echo "$(<c/node-$n/pid)"; done)
kill -STOP $nodes; sleep "$([ -n "${CONTROL:-}" ] && echo 4.8 || echo 8)"; kill -CONT $nodes
sleep 10; after=$(place)
[ "$after" = "$before" ] && right "the pipeline is still at $before"
grep -h 'Attempt .* failed' c/node-*/log | cut -c1-200
wrong "the pipeline was at $before, and 10 s after the pause is at $after"
