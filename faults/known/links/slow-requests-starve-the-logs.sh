#!/usr/bin/env bash
# The store answers each request 1,100 ms late (MS), with no limit on bandwidth. One node logs 1 MB/s for 40 s, and then gets SIGTERM.
# Right, as on 0.5.0: captures keep up, and the planned stop costs none (internals/storage: the limit "rises to twice what the node logs during one request").
# CONTROL=1 makes it 100 ms. EP="" takes the default epoch.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
build_tally; far_store; mkdir in; touch in/a.jsonl
must submit tally.jar --name p --parallelism 1 ${EP---epoch 2s} --in "in=in?follow=true" --out out=out
[ -z "${CONTROL:-}" ] || MS=100; echo "${MS:-1100}" >delay
feed "${RATE:-250}" 40; puts=$(<puts)
"$R" captures p >before; node=$(cat c/node-*/pid); kill "$node"
ended() { ! grep -qsaF "$D" "/proc/$node/cmdline"; }; within 60 ended
"$R" captures p >after
said="$(grep -c pending before) of $(wc -l <before) captures waited, after $puts PUTs; $(grep -vc listed after) are unlisted after SIGTERM"
(($(grep -c pending before) <= 3)) && right "$said"; wrong "$said"
