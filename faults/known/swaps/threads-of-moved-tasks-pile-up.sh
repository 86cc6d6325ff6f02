#!/usr/bin/env bash
# A lookup's client keeps one thread of its own, as a connection pool does. A second node is drained and let back eight times, so tasks come and go on the first.
# Right: the first node has no more of those threads than the pipeline has tasks, twice over. With CONTROL=1 nothing is drained.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Rates.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.util.concurrent.*;
public final class Rates implements PipelineDefinition {
  public void define(Pipeline p) {
    ExecutorService pool = Executors.newFixedThreadPool(1, work -> new Thread(work, "own-pool"));
    Lookup<Long, Long> rates = p.lookup("rates", Long.class, Long.class).calling(n -> pool.submit(() -> n * 2).get());
    p.read("in", Long.class).untimed().keyBy(Long.class, n -> n % 100)
        .process("sum", Long.class, Long.class, (n, state, out) -> out.emit(state.set(state.orElse(0L) + rates.get(n)))).writeTo("out");
  }
}
J
build rates Rates; up 2 --memory 128m; mkdir in; for file in a b c d; do seq 1000000 >in/$file.jsonl; done
"$R" submit rates.jar --name p --parallelism 4 --epoch 1s --in 'in=in?rate=400' --out out=out >said 2>&1 || broken "$(<said)"
within 30 has_lines 400 || broken "no output"
status() { "$R" status p --json | jq -r "$1"; }
leader=$(status .leader)
for node in c/node-*; do [ "$(<"$node/address")" = "$leader" ] && process=$(<"$node/pid") || other=$(<"$node/address"); done
threads() { cat /proc/"$process"/task/*/comm 2>/dev/null | grep -cx own-pool; }
has_both() { [ "$(status '.nodes | length')" = 2 ]; }
counts=$(threads)
for _ in 1 2 3 4 5 6 7 8; do
  [ -n "${CONTROL:-}" ] && break
  "$R" drain "$other" >said 2>&1 && sleep 1 && "$R" drain --undo "$other" >said 2>&1 || broken "$(<said)"
  within 30 has_both || broken "the node got no tasks back"
  sleep 5; counts+=" $(threads)"
done
sleep 3; (($(threads) <= 8)) && right "the first node's threads: $counts"
wrong "four tasks use such a thread, and the first node had, after each round: $counts, all in attempt $(status .attempt)"
