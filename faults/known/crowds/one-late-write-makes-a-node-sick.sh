#!/usr/bin/env bash
# Three healthy nodes work through a backlog, which earns them checkups. The store answers one request 8 s late, once: a checkup's write. All else is prompt.
# Right: no node is sick, since none was slow in three rounds. CONTROL=1 has no late request.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
cat >Slow.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Slow implements PipelineDefinition {
  public record Item(long id, String key) {}
  public void define(Pipeline p) {
    p.read("in", Item.class).untimed().keyBy(Item::key)
        .process("count", Long.class, Long.class, (item, state, out) -> { java.util.concurrent.locks.LockSupport.parkNanos(2_000_000); state.set(item.id()); out.emit(item.id()); }).writeTo("out");
  }
}
J
build slow Slow; servers 1; up 3 --store "$FRONT" --memory 128M
mkdir in; for f in 1 2 3; do seq 400000 | awk '{printf "{\"id\":%d,\"key\":\"k%d\"}\n", $1, $1 % 997}' >in/$f.jsonl; done
must submit slow.jar --name p --parallelism 3 --in in=in --out out=out
within 40 grep -q 'PUT .*cluster/checkup' requests || broken "no node took a checkup"
sleep 10; (($(logged 'is sick') == 0)) || broken "a node was sick before the trouble"
if [ -z "${CONTROL:-}" ]; then
  trouble '{"once": ["PUT /bucket/store/cluster/checkup", 8]}'
  within 30 test -f struck || broken "no further checkup"
fi
sleep 25
grep -hE 'sick|Attempt .* failed' c/node-*/log | sort | cut -c12-220 | head -n 5
(($(logged 'is sick.*store') == 0)) && right "no node was sick"
wrong "one late request made a node sick, with $(logged 'moves tasks.*was sick') moves and $(logged 'Attempt .* failed') failed attempts"
