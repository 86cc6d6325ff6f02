#!/usr/bin/env bash
# A followed object is read and deleted, and 520 others come and go after it. Then it is put back, and its record is output again.
# Right: it is output once.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
follow_bucket; echo 0 | s3_put data/in/first.jsonl
for n in $(seq 520); do echo "$n" | s3_put "data/in/$n.jsonl"; done
within 90 has_lines 521 || broken "no output"
s3_delete data/in/first.jsonl; sleep 3
for n in $(seq 520); do s3_delete "data/in/$n.jsonl"; done; sleep 3
for n in 1001 1002 1003; do echo $n | s3_put data/in/$n.jsonl; within 40 has_lines $((n - 479)) || broken "a later object was not read"; done
echo 0 | s3_put data/in/first.jsonl; within 20 has_lines 525
(($(count 0) == 1)) && right "the record was output once"
wrong "expected the record once; got it $(count 0) times"
