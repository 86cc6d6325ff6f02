#!/usr/bin/env bash
# Five healthy nodes run 16 small pipelines. For 80 s, one of the store's four servers keeps three requests in ten waiting for 12 s, whoever sent them.
# Right: epochs wait. No node is sick, and nothing restarts. CONTROL=1 has no stalls. SERVERS=1 has one server, which stalls one request in ten.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
build_tally; servers "${SERVERS:-4}"; up 5 --store "$FRONT" --memory 128M
crowd 16 "s3://bucket/out/NAME?$ENDPOINT" "parallelism: 1"
trickle 200; sleep 10
(($(logged 'is sick|Attempt .* failed') == 0)) || broken "the cluster was unwell before the trouble"
if [ -z "${CONTROL:-}" ]; then
  ((${SERVERS:-4} == 1)) && trouble '{"stall": [0.1, 12]}' || trouble '{"servers": [3], "stall": [0.3, 12]}'
fi
restarted() { (($(logged 'Attempt .* failed') > 0)); }
within 80 restarted && sleep 5
grep -hE 'is sick|Attempt .* failed' c/node-*/log | sort | cut -c12-200 | head
said="$(logged 'is sick.*store') verdicts of sickness, $(logged 'Attempt .* failed') failed attempts and $(logged Handing) handovers"
(($(logged 'is sick.*store|Attempt .* failed') == 0)) && right "$said"
wrong "$said"
