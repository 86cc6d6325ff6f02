#!/usr/bin/env bash
# After a backup, a followed file is read, committed and deleted. The store and the node's disk are lost before the output folder
# hears of that commit, which is staged by putting the folder back too. `upgrade --redirect` then goes on without the file.
# Right: the pipeline waits until the operator vouches for the input, as it does after `reprise restore`.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
source "$HERE/../admin/common.sh"
arrive() { items "$1" "$2" _new && mv in/_new "in/$3"; }
down() { "$R" cluster down --dir "$D/c" >/dev/null; }
has_problem() { [ "$(field p problem)" != null ]; }
arrive 1 100 a.jsonl
up 1 --memory 64m
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out >/dev/null || broken "no submit"
within 60 has_lines 100 && down && cp -a c/store backup || broken "no backup"
up 1 && arrive 101 200 b.jsonl
within 60 has_lines 200 && down && cp -a out noted || broken "the second file was not read"
up 1 && arrive 201 300 c.jsonl
within 60 has_lines 300 && down || broken "the third file was not read"

rm -r in/c.jsonl c/store c/node-0 out && mv backup c/store && mv noted out && up 1
within 30 has_problem || broken "the restore was not noticed"
"$R" upgrade p --out counts=again --redirect counts >said 2>&1
grep -q -e --inputs-whole said && right "it asks"
arrive 301 400 d.jsonl
within 30 grep -rqs '"id":400' again || broken "the pipeline did not go on: $(<said)"
wrong "records 201 to 300 were skipped, and it said only: $(<said)"
