#!/usr/bin/env bash
# One node logs 4.5 MB/s in epochs of 5 s, over a link that has carried only 200 kB/s for a while. A neighbour with epochs of 500 ms gets a record now and then.
# Right: logs delay none of those by two epochs, so each is out within three. CONTROL=1 records nothing.
source "$(dirname "$0")/../known/lib.sh"; source "$HERE/common.sh"
build_tally; far_store; mkdir in idle; touch in/a.jsonl idle/a.jsonl; echo 30 >delay
must submit tally.jar --name q --parallelism 1 --epoch 500ms --in "in=idle?follow=true" --out out=out2
must submit tally.jar --name p --parallelism 1 --epoch 5s ${CONTROL:+--capture none} --in "in=in?follow=true" --out out=out
feed 1500 50 & STARTED+=($!)
sleep 10; touch narrow; sleep 12
for id in 1 2 3 4 5 6; do
  began=$(date +%s%3N); echo "{\"id\":$id,\"key\":\"k\"}" >>idle/a.jsonl
  within 30 has_lines $id out2 || broken "no output"
  echo $(($(find out2/* -printf '%C@\n' | sort -n | tail -n 1 | awk '{ printf "%.0f", 1000 * $1 }') - began)) >>waits; sleep 3
done
said="the records waited for $(xargs <waits) ms"
(($(sort -n waits | tail -n 1) <= 1500)) && right "$said"; wrong "$said"
