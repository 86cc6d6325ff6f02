#!/usr/bin/env bash
# Of two nodes, one is the controller and has all of a pipeline. The other has no work, and stalls for a while, up to three times.
# Right: the pipeline is not restarted. With CONTROL=1 no node stalls.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Sums.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Sums implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("in", Long.class).untimed().keyBy(Long.class, n -> n % 100)
        .process("sum", Long.class, Long.class, (n, state, out) -> out.emit(state.set(state.orElse(0L) + n))).writeTo("out");
  }
}
J
build sums Sums; up 1 --memory 128m; mkdir in; seq 1000000 >in/a.jsonl
"$R" submit sums.jar --name p --parallelism 1 --epoch 1s --in 'in=in?rate=200' --out out=out >said 2>&1 || broken "$(<said)"
within 30 has_lines 200 || broken "no output"
up "${NODES:-2}"
status() { "$R" status p --json | jq -r "$1"; }
idle=$(<c/node-1/pid)
for round in 1 2 3; do
  sleep 3
  [ "$(status '.leader, .nodes[]' | sort -u)" = "$(<c/node-0/address)" ] || broken "the pipeline is not on the first node alone"
  [ -n "${CONTROL:-}" ] || kill -STOP "$idle"
  sleep "${STALL:-10}"; kill -CONT "$idle"; sleep 4
  [ "$(status .attempt)" = 1 ] || wrong "stall $round of an idle node restarted the pipeline:" "$("$R" status p | grep restart)" "$(grep -h 'in term 2' c/node-1/log | head -n 1)"
done
right "attempt 1 still runs"
