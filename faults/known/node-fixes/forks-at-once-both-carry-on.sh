#!/usr/bin/env bash
# A cancelled pipeline is forked twice at the same time, as by two operators or a job that is run twice. Neither gives --republish.
# Right: one is refused. CONTROL=1 runs them one after the other. This stages a race, in up to three rounds.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
items 1 100; up 1 --memory 128m
for round in 1 2 3; do
  lines=$((round * 100))
  "$R" submit app.jar --name p$round --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out out=out$round >said 2>&1 || broken "submit: $(<said)"
  within 60 has_lines $lines out$round && "$R" cancel p$round >/dev/null || broken "no output"
  items $((lines + 1)) $((lines + 100))
  "$R" fork p$round a$round >/dev/null 2>&1 & one=$!
  [ -z "${CONTROL:-}" ] || wait $one
  "$R" fork p$round b$round >/dev/null 2>&1; second=$?; wait $one && [ $second = 0 ] || continue
  within 20 has_lines $((lines + 200)) out$round
  wrong "expected one fork to be refused; both ran, and $(cat out$round/*.jsonl | jq .id | sort | uniq -d | wc -l) records are there twice"
done
right "one of each pair was refused"
