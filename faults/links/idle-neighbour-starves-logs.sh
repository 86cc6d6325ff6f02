#!/usr/bin/env bash
# One node logs 4.5 MB/s for a pipeline with epochs of 5 s. Its store is healthy: no limit on bandwidth, and answers after 30 ms.
# An idle neighbour has epochs of 100 ms. Right: the first one's captures keep up, as in 0.7.0. With CONTROL=1 the neighbour has 5 s too.
source "$(dirname "$0")/../known/lib.sh"; source "$HERE/common.sh"
build_tally; far_store; mkdir in idle; touch in/a.jsonl idle/a.jsonl
must submit tally.jar --name q --parallelism 1 --epoch "$([ -n "${CONTROL:-}" ] && echo 5s || echo ${SHORT:-100ms})" --in "in=idle?follow=true" --out out=out2
must submit tally.jar --name p --parallelism 1 --epoch 5s --in "in=in?follow=true" --out out=out
echo ${RTT:-30} >delay
feed 1500 40; "$R" captures p >list; behind=$(grep -cwE 'pending|gap' list)
((behind <= 2)) && right "$behind captures are pending or gaps"
wrong "$behind captures are pending or gaps"
