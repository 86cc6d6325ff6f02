#!/usr/bin/env bash
# After a backup, a followed file arrives, is read and committed, and is deleted, as the manual allows. The backup is restored, and the
# output redirected as status says. The new place lacks that file's records, every later count is too low, and nothing says so.
# With CONTROL=1, the file is kept.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
source "$HERE/../admin/common.sh"
arrive() { items "$1" "$2" _new && mv in/_new "in/$3"; }
has_problem() { [ "$(field p problem)" != null ]; }
arrive 1 100 a.jsonl
up 1 --memory 64m
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out >/dev/null || broken "no submit"
within 60 has_lines 100 && "$R" cluster down --dir "$D/c" >/dev/null && cp -a c/store backup || broken "no backup"
up 1
arrive 101 200 b.jsonl
within 60 has_lines 200 || broken "the second file was not read"
sleep 2; [ -n "${CONTROL:-}" ] || rm in/b.jsonl
sleep 2; "$R" cluster down --dir "$D/c" >/dev/null

arrive 201 300 c.jsonl
rm -rf c/store && mv backup c/store && up 1
within 30 has_problem || broken "the restore was not noticed"
field p problem >said
# The backup may hold the first hundred as unpublished, and then they are redirected too.
since() { cat again/* 2>/dev/null | jq 'select(.id > 100).id' | sort -u | wc -l; }
has_since() { [ "$(since)" -ge "$1" ]; }
within 30 has_since 100; within 5 has_since 200 && right "the new place has all 200 lines since the backup"
field p problem >>said
wrong "expected records 101 to 300 in the new place, with a count of 43 for the last; got $(since) of them among $(cat again/* | wc -l) lines, with $(cat again/* | jq 'select(.id == 300).n'), and the problem is $(field p problem)"
