#!/usr/bin/env bash
# The store's one server goes dark for all three nodes for 4 s, as in a failover: what was sent to it then is never answered.
# Right: no node is sick, and nothing is rolled back. CONTROL=1 has no outage.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
build_tally; servers 1; up 3 --store "$FRONT" --memory 128M
crowd 1 "$D/out" "parallelism: 1" "epoch: 1s"
trickle 200; within 40 has_lines 40 || broken "no output"
unwell() { (($(logged 'is sick.*store|Attempt .* failed') > 0)); }
unwell && broken "the cluster was unwell before the trouble"
for outage in 1 2 3; do
  [ -n "${CONTROL:-}" ] || { trouble '{"lost": true}'; sleep 4; trouble '{}'; }
  within 35 unwell && sleep 12 && break
done
grep -hE 'is sick|Attempt .* failed' c/node-*/log | sort | cut -c12-200 | head
unwell || right "no node was sick, and nothing was rolled back"
wrong "outage $outage brought $(logged 'is sick') verdicts of sickness and $(logged 'Attempt .* failed') failed attempts"
