#!/usr/bin/env bash
# A followed file is deleted once it has been read and committed, as connectors.md allows. Its records then leave `status`'s count of input records and
# the counter reprise_source_records_total, which falls. Right: the count is of all "records in committed epochs". CONTROL=1 deletes nothing.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
up 1 --memory 128m; items 1 100 a.jsonl; items 101 110 b.jsonl
"$R" submit tally.jar --name p --epoch 1s --parallelism 2 --in 'items=in?follow=true' --out counts=out >said 2>&1 || broken "submit: $(<said)"
within 30 has_lines 110 || broken "no output"; sleep 2
before=$(field p sourceRecords); [ "$before" = 110 ] || broken "counted $before"
[ -n "${CONTROL:-}" ] || rm in/a.jsonl
sleep 4; items 111 120 b.jsonl; within 30 has_lines 120 || broken "no more output"; sleep 2
after=$(field p sourceRecords)
[ "$after" = 120 ] && right "120 input records"
wrong "expected 120 input records; got $after, after $before"
