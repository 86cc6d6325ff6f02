#!/usr/bin/env bash
# An upgrade needs --drop (or, with KEEP=1, --keep-state). The new version meets a bad line before its first commit. `status` advises `reprise dead-letter`,
# which is refused for lack of that option, and has no such option. Right: it sets the line aside. CONTROL=1 lets the new version commit first.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
if [ -n "${KEEP:-}" ]; then build next Tally 's/keyBy(Item::key)/keyBy(item -> item.key().toUpperCase())/'; option=--keep-state
else build next Tally 's/"count"/"count2"/'; option=--drop; fi
up 1 --memory 128m; items 1 100
"$R" submit tally.jar --name p --epoch 1s --parallelism 2 --in 'items=in?follow=true' --out counts=out >said 2>&1 || broken "submit: $(<said)"
within 30 has_lines 100 || broken "no output"; sleep 2
epoch=auto; [ -z "${CONTROL:-}" ] || epoch=1s
"$R" upgrade p next.jar $option count --epoch $epoch >said 2>&1 || broken "upgrade: $(<said)"
sleep 4; echo 'not json' >>in/a.jsonl; items 101 200
advised() { "$R" status p | grep -q 'reprise dead-letter'; }
within 30 advised || broken "no crash"
"$R" dead-letter p --out dead-letters=dead >said 2>&1 || wrong "dead-letter exits with $?: $(<said)"
within 60 has_lines 200 && right "the line was set aside"
wrong "it did not go on"
