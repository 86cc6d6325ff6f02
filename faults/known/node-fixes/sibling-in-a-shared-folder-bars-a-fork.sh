#!/usr/bin/env bash
# Two unrelated pipelines read different files of one folder (files=), and share an output folder. One is cancelled, and forked from its last commit.
# That repeats nothing, and is refused with a false reason. Right: it carries on, as in 0.3.0. CONTROL=1 leaves the other pipeline out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
items 1 100; echo '{"id":-1,"note":""}' > in/b.jsonl; up 1 --memory 128m
for name in a $([ -n "${CONTROL:-}" ] || echo b); do
  "$R" submit app.jar --name $name --epoch 1s --parallelism 1 --in "items=in?follow=true&files=$name*" --out out=out >said 2>&1 || broken "submit: $(<said)"
done
within 60 has_lines 100 && "$R" cancel a >/dev/null || broken "no output"
"$R" fork a next >said 2>&1 && right "the fork carries on"
wrong "expected the fork to carry on; got: $(<said)"
