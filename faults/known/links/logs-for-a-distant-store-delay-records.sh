#!/usr/bin/env bash
# One node logs 6 MB/s and writes little else, to a store that answers after 300 ms (MS). Its link then narrows to 200 kB/s.
# Right: no record is delayed by two epochs for the sake of capture, so output pauses for at most three epochs of 2 s. CONTROL=1 records nothing.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
build_tally; far_store; mkdir in; touch in/a.jsonl
must submit tally.jar --name p --parallelism 1 --epoch 2s ${CONTROL:+--capture none} --in "in=in?follow=true" --out out=out
echo "${MS:-300}" >delay
feed 1500 30 & feeding=$!
sleep 15; has_lines 1 || broken "no first output"
touch narrow; wait $feeding; touch ended
pauses=$({ find out/* -newer narrow -printf '%C@\n'; stat -c %.3Y narrow ended; } | sort -n | awk 'NR > 1 { printf "%.0f\n", $1 - last } { last = $1 }')
said="output paused for $(paste -sd ' ' <<<"$pauses") s"
(($(sort -n <<<"$pauses" | tail -n 1) <= 6)) && right "$said"; wrong "$said"
