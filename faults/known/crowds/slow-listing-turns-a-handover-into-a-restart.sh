#!/usr/bin/env bash
# A leader's node is drained. One of the store's four servers, which has none of the manifest, answers one listing 16 s late. No node fails.
# Right: the attempt waits, and goes on. CONTROL=1 has that listing 8 s late.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
build_tally; servers 4; up 3 --store "$FRONT" --memory 128M
crowd 1 "$D/out" "parallelism: 3" "freshness: 2s"
trickle 120; within 40 has_lines 30 || broken "no output"
must status p1 --json; leader=$(jq -r .leader last.log); attempt=$(jq .attempt last.log)
home=$(awk '/PUT .*p1\/manifest\/changes/ { print $2; exit }' requests)
trouble "{\"servers\": [$((home % 4 + 1))], \"once\": [\"footprints\", $([ -n "${CONTROL:-}" ] && echo 8 || echo 16)]}"; sleep 0.5
must drain "$leader"; sleep 20
lines=$(cat out/* | wc -l); within 40 has_lines $((lines + 10)) || broken "no more output"
must status p1 --json
grep -hE 'Handing|Stopping|Attempt' c/node-*/log | sort | cut -c12-200 | tail -n 7
(($(jq .attempt last.log) == attempt)) && right "the attempt went on"
wrong "the drain restarted the pipeline, with $(jq .gaps last.log) gaps: $(jq -r '.setbacks.restarts[-1] | tostring' last.log)"
