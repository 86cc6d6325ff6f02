#!/usr/bin/env bash
# Another program fills the store for 8 s, and then frees it. One pipeline commits every second, and another has --epoch 10m.
# Right: half a minute later, no status says that the store is full. CONTROL=1 leaves the second pipeline's epochs at the default.
# Marks: race namespaces
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -rm "$0" "$@"
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
build_tally; small_store 100; up 1 --store "$REPRISE_STORE" --memory 256M
crowd 1 "$D/out/NAME" "parallelism: 1" "epoch: 1s"; trickle 200
must submit tally.jar --name calm --parallelism 1 --in "in=in?follow=true" --out out=out/calm $([ -n "${CONTROL:-}" ] || echo --epoch 10m)
within 30 has_lines 20 out/p1 || broken "no output"
for i in {1..16}; do head -c 100M /dev/zero >>disk/other 2>/dev/null; sleep 0.5; done; rm disk/other
(($(logged StoreFull) > 0)) || broken "the store never filled"
sleep 35; must status --json
jq -r '"\(.name): \(.problem)"' last.log; df -h disk | tail -n 1
grep -q 'store is full' last.log && wrong "35 s after it had room again, status says that the store is full"
right "no status says that the store is full"
