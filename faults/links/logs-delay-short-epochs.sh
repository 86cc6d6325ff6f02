#!/usr/bin/env bash
# One node logs 4 MB/s and writes little else, in epochs of 500 ms, to a store that answers after 60 ms. Its link then narrows to 200 kB/s.
# Right: no record is delayed by two epochs for the sake of capture, so output pauses for at most three. CONTROL=1 records nothing.
source "$(dirname "$0")/../known/lib.sh"; source "$HERE/common.sh"
build_tally; far_store; mkdir in; touch in/a.jsonl
must submit tally.jar --name p --parallelism 1 --epoch 500ms ${CONTROL:+--capture none} --in "in=in?follow=true" --out out=out
echo 60 >delay
feed 1300 20 & feeding=$!
sleep 10; has_lines 1 || broken "no first output"
touch narrow; wait $feeding; touch ended
longest=$({ find out/* -newer narrow -printf '%C@\n'; stat -c %.3Y narrow ended; } | sort -n | awk 'NR > 1 { printf "%.0f\n", 1000 * ($1 - last) } { last = $1 }' | sort -n | tail -n 1)
said="output paused for $longest ms"
((longest <= 1500)) && right "$said"; wrong "$said"
