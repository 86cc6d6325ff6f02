#!/usr/bin/env bash
# A hold covers a pipeline's present and future. The pipeline, which records nothing, is cancelled. One retention later its state is deleted though the hold
# stands, so it can never be forked. Right: the state stays until the hold ends. CONTROL=1 records the pipeline.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
up 1 --memory 128m; items 1 100; capture=none; [ -z "${CONTROL:-}" ] || capture=all
"$R" submit tally.jar --name p --epoch 1s --retention 10s --capture $capture --parallelism 2 --in 'items=in?follow=true' --out counts=out >said 2>&1 || broken "submit: $(<said)"
within 30 has_lines 100 || broken "no output"; tomorrow=$(date -u +%FT%TZ -d tomorrow)
"$R" hold p --from now --to "$tomorrow" --until "$tomorrow" >said 2>&1 || broken "hold: $(<said)"
sleep 2; "$R" cancel p >said 2>&1 || broken "cancel: $(<said)"
sleep 25; [ "$(field p 'holds | length')" = 1 ] || broken "no hold"
"$R" fork p next >said 2>&1 && right "the state is there"
wrong "the hold stands, and $(find c/store/pipelines/p -name 'STATE-*' | wc -l) runs are left: $(<said)"
