#!/usr/bin/env bash
# `hold` says that it keeps the evidence of a crash. Eight later failures, which one crash loop makes in a minute, delete it. Right: held evidence stays.
# CONTROL=1 has no later failure.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
up 1 --memory 128m; items 1 100; begin=$(date -u +%FT%TZ)
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out >said 2>&1 || broken "submit: $(<said)"
within 30 has_lines 100 || broken "no output"
crashed() { field p crash.event | grep -q "$1"; }
echo 'first bad line' >>in/a.jsonl; items 101 110; within 30 crashed first || broken "no crash"
"$R" dead-letter p --out dead-letters=dead >said 2>&1 && within 30 has_lines 110 || broken "dead-letter: $(<said)"
"$R" hold p --from "$begin" --to now --until "$(date -u +%FT%TZ -d tomorrow)" >said 2>&1 && grep -q 'evidence of' said || broken "hold: $(<said)"
held=$(find c/store/pipelines/p -name 'CRASH-*' | sort | head -1); [ -n "$held" ] || broken "no evidence"
attempt=$(field p attempt); sleep 1
looped() { (($(field p attempt) >= attempt + 9)); }
[ -n "${CONTROL:-}" ] || { echo 'second bad line' >>in/a.jsonl; within 200 looped || broken "no crash loop"; }
sleep 6
[ -f "$held" ] && right "the held evidence is there"
wrong "hold said '$(grep -o 'the evidence of[^.]*' said)', and it has been deleted"
