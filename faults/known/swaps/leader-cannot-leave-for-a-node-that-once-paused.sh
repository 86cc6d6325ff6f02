#!/usr/bin/env bash
# One of two nodes stalls for 5 s and comes back. Once `nodes` lists it as healthy again, the leader's node gets SIGTERM.
# Right: the work moves to the other node, with no restart and no gap. With CONTROL=1 no node stalls.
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
build sums Sums; up 2 --memory 128m; mkdir in; seq 1000000 >in/a.jsonl; seq 1000000 >in/b.jsonl
"$R" submit sums.jar --name p --parallelism 2 --epoch "${EPOCH:-1s}" --in 'in=in?rate=200' --out out=out >said 2>&1 || broken "$(<said)"
within 30 has_lines 200 || broken "no output"
status() { "$R" status p --json | jq -r "$1"; }
address=$(status .leader)
for node in c/node-*; do [ "$(<"$node/address")" = "$address" ] && leader=$node || other=$node; done
if [ -z "${CONTROL:-}" ]; then
  kill -STOP "$(<"$other/pid")"
  for _ in $(seq 200); do grep -q 'Attempt 1 of p failed' "$leader/log" && break; sleep 0.05; done
  kill -CONT "$(<"$other/pid")"
fi
both_up() { [ "$("$R" nodes --json | wc -l)" = 2 ]; }
within 10 both_up || broken "the node did not come back"
[ "$(status .leader)" = "$address" ] || broken "the leader changed"
before=$(status .attempt); began=$SECONDS; process=$(<"$leader/pid")
kill "$process"
has_ended() { ! kill -0 "$process" 2>/dev/null; }
within 40 has_ended || broken "the node did not stop"
took=$((SECONDS - began))
lines=$(cat out/* | wc -l); within 30 has_lines $((lines + 600)) || wrong "no output after the leader has gone"
after=$(status .attempt)
[ "$after" = "$before" ] && right "the leader left in $took s, and attempt $before goes on"
wrong "the leader kept its work for $took s beside an idle node, and attempt $before ended: $(grep -ho 'Stopping although.*' "$leader/log")"
