#!/usr/bin/env bash
# w4's slow-requests-starve-the-logs, but only writes are 1,100 ms late (PUT). No limit on bandwidth. One node logs 1 MB/s for 40 s, then gets SIGTERM.
# Right, as on 0.5.0: captures keep up. CONTROL=1 makes reads as late as writes, which is a slower store.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
build_tally; far_store --memory 1g; mkdir in; touch in/a.jsonl
must submit tally.jar --name p --parallelism 1 ${EP---epoch 2s} --in "in=in?follow=true" --out out=out
[ -z "${CONTROL:-}" ] || GET=${PUT:-1100}; echo "${PUT:-1100} ${GET:-20} 0" >link
feed "${RATE:-250}" 40; count; waited=$pending before=$said; kill $NODE; wait $NODE; count
((waited <= 3)) && right "$before; after SIGTERM $said"; wrong "$before; after SIGTERM $said"
