#!/usr/bin/env bash
# A followed object is renamed, which on S3 is a copy and a deletion, and over 5 s pass between the two. Its records are output twice.
# Right: each is output once.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
follow_bucket; echo 7 | s3_put data/in/a.jsonl
within 40 has_lines 1 || broken "no output"
echo 7 | s3_put data/in/b.jsonl; within 20 has_lines 2; s3_delete data/in/a.jsonl
(($(count 7) == 1)) && right "the record was output once"
wrong "expected the record once; got it $(count 7) times"
