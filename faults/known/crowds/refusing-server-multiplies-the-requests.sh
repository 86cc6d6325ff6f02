#!/usr/bin/env bash
# Twelve small pipelines run on a store of four servers. For 30 s one server asks all its clients to slow down, with 503.
# Right: it then gets no more than three times its usual requests, and nor do the others. CONTROL=1 has no refusals.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
build_tally; servers 4; up 3 --store "$FRONT" --memory 128M
crowd 12 "s3://bucket/out/NAME?$ENDPOINT" "parallelism: 1" "epoch: 30s" "retention: 7m"
trickle 200; sleep 35
# measure: sets the requests of the next 30 s, to that server and to the others.
measure() { local from=$(wc -l <requests); sleep 30; tail -n "+$((from + 1))" requests >last; own=$(awk '$2 == 3' last | wc -l); others=$(awk '$2 != 3' last | wc -l); }
measure; usual_own=$own usual_others=$others
[ -n "${CONTROL:-}" ] || trouble '{"servers": [3], "busy": true}'
sleep 25; measure
awk '{ gsub(/%2F/, "/"); gsub(/[0-9a-f]{8}[-0-9a-f]*|[0-9]+/, "N", $5); print ($2 == 3 ? "refusing" : "others"), $4, $5 }' last | sort | uniq -c | sort -rn | head -n 6 | cut -c1-150
said="in 30 s that server got $own requests after $usual_own, and the others $others after $usual_others"
((own <= 3 * usual_own && others <= 3 * usual_others)) && right "$said"
wrong "$said"
