#!/usr/bin/env bash
# Replies to writes are 1,100 ms late, with no limit on bandwidth. One node logs 1 MB/s for 30 s.
# Right: captures keep up. CONTROL=1 makes reads as late as writes.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
build_tally; far_store late-writes.py; mkdir in; touch in/a.jsonl
must submit tally.jar --name p --parallelism 1 --epoch 2s --in "in=in?follow=true" --out out=out
echo "1100 $([ -n "${CONTROL:-}" ] && echo 1100 || echo 20)" >delay
feed 250 30; pending=$("$R" captures p | grep -cw pending)
((pending <= 3)) && right "$pending captures are pending"
wrong "$pending captures are pending"
