#!/usr/bin/env bash
# One of two nodes has its --dir on a disk that slows to 2 MB a second. The store is quick, and all state fits in memory, so nothing needs that disk.
# Every checkpoint still waits for its copy in the cache, the node passes each checkup, and output with 1 s epochs stays stale for as long as the disk is slow.
# Right: a node whose disk is slow "is sick, and takes no work" (docs/architecture.md), or else the cache holds nothing up. A minute later, output is fresh.
# CONTROL=1 leaves the disk quick. It needs /dev/fuse, and mounts in a namespace of its own.
# Marks: namespaces fuse race
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare $([ "$(id -u)" = 0 ] || echo -Ur) -m "$0" "$@"
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
trap 'rm -f "$D/slow"; umount -l "$D/mnt" 2>/dev/null; clean_up' EXIT
cat > Profiles.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Profiles implements PipelineDefinition {
  public record Visit(long user, long second) {}
  public void define(Pipeline p) {
    p.read("visits", Visit.class).untimed().keyBy(Long.class, Visit::user)
        .process("profiles", byte[].class, Visit.class, (visit, state, out) -> { state.set(new byte[80_000]); out.emit(visit); }).writeTo("out");
  }
}
J
build profiles Profiles; mkdir disk mnt in
python3 "$HERE/slow-disk.py" "$D/disk" "$D/mnt" "$D/slow" & STARTED+=($!)
within 10 mountpoint -q mnt || broken "no FUSE mount"
up 1 --memory 1g
"$R" node --dir "$D/mnt/node" --memory 1g --disk 1g > node.log 2>&1 & STARTED+=($!)
two() { [ "$("$R" nodes --json 2>/dev/null | wc -l)" = 2 ]; }
within 60 two || broken "the second node did not join"
(for ((n = 0; ; n++)); do printf "{\"user\":%d,\"second\":$(date +%s)}\n" $(seq $((n % 10 * 200)) $((n % 10 * 200 + 199))) >> in/a.jsonl; sleep 1; done) & STARTED+=($!)
"$R" submit profiles.jar --name p --parallelism 2 --epoch 1s --capture none --in 'visits=in?follow=true' --out out=out >/dev/null || broken submit
on_both() { "$R" status p --json | jq -e '.nodes | length == 2' >/dev/null; }
within 60 on_both && within 60 has_lines 1000 || broken "the pipeline does not run on both nodes"

[ -n "${CONTROL:-}" ] || touch slow
sleep 60; worst=0
for _ in $(seq 20); do
  age=$(($(date +%s) - $(cat out/*.jsonl | jq -s 'map(.second) | max'))); ((age > worst)) && worst=$age; sleep 1
done
((worst < 15)) && right "after a minute, the newest output was at most $worst s old"
wrong "after a minute, the newest output was up to $worst s old; $(cat c/node-0/log node.log | grep -c 'is sick') lines of the logs name a sick node, and status says $("$R" status p --json | jq -c '[.state, .attempt, (.nodes | length), .problem]')"
