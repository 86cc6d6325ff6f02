#!/usr/bin/env bash
# A pipeline has a live input and a bounded one with a rate, as for a backfill. Once the bounded one has ended, it "has a backlog" for ever, and the pipeline is
# "behind" though it has nothing to read. Right: it is not behind. CONTROL=1 follows that folder instead, so that it never ends.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
build two Tally 's/pipeline.read("items", Item.class).untimed()/&.union(pipeline.read("old", Item.class).untimed())/'
up 1 --memory 128m; items 1 100; mkdir old; cp in/a.jsonl old/
"$R" submit two.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --in "old=old?rate=1000${CONTROL:+&follow=true}" --out counts=out >said 2>&1 || broken "submit: $(<said)"
within 30 has_lines 200 || broken "no output"; sleep 25
"$R" status p >said 2>&1 || broken "status"
grep -E '^  behind|has a backlog' said >bad && wrong "all was published 25 s ago, and status says: $(tr -s ' \n' ' ' <bad)"
right "it is not behind"
