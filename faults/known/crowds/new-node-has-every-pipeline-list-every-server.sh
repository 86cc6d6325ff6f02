#!/usr/bin/env bash
# Twenty idle pipelines run on a store of four servers. An empty node joins.
# Right: the listings that this causes don't grow with pipelines times servers. CONTROL=1 has no new node.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
build_tally; servers 4; up 2 --store "$FRONT" --memory 128M
crowd 20 "$D/out/NAME" "parallelism: 1"; sleep 15
from=$(wc -l <requests); [ -n "${CONTROL:-}" ] || up 3; sleep 4
listings=$(tail -n "+$((from + 1))" requests | grep -cE 'prefix=store%2Fpipelines%2Fp[0-9]+%2Ffootprints')
((listings < 40)) && right "$listings listings of footprints"
wrong "one new node caused $listings listings of footprints, for 20 pipelines on 4 servers"
