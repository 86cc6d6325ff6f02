#!/usr/bin/env bash
# One node logs 4.5 MB/s and writes little else, in epochs of 2 s. Replies to writes are 300 ms late and those to reads 20 ms, with no limit on bandwidth.
# Right: captures keep up, as they did in 0.6.0. CONTROL=1 has epochs of 5 s.
source "$(dirname "$0")/../known/lib.sh"; source "$HERE/common.sh"
build_tally; far_store late-writes.py; mkdir in; touch in/a.jsonl
must submit tally.jar --name p --parallelism 1 --epoch "$([ -n "${CONTROL:-}" ] && echo 5s || echo 2s)" --in "in=in?follow=true" --out out=out
echo "300 20" >delay
feed 1500 25; pending=$("$R" captures p | grep -cw pending)
((pending <= 3)) && right "$pending captures are pending"
wrong "$pending captures are pending"
