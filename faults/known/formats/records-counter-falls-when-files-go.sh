#!/bin/bash
# A followed file is read, committed and deleted. The count of input records in `status`, which is also the counter source_records_total, loses that file's records.
# CONTROL=1 keeps the file.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
build_copy; mkdir in; seq 1000 | sed 's/.*/{"id":"&"}/' >in/a.jsonl; up 1
"$R" submit copy.jar --name copy --in 'in=in?follow=true' --out out=out --epoch 1s >said 2>&1 || broken "$(<said)"
records() { "$R" status copy | grep -o '[0-9,]* input record' | tr -dc 0-9; }
within 40 has_lines 1000 || broken "no output"; sleep 2; before=$(records)
[ "$CONTROL" ] || rm in/a.jsonl
sleep 3; echo '{"id":"new"}' >in/b.jsonl; within 40 has_lines 1001 || broken "no output"; sleep 2; after=$(records)
((after == 1001)) && right "$before, and then $after"
wrong "status counted $before input records, and after one more it counts $after"
