#!/usr/bin/env bash
# Under repeats=new, an S3 object is renamed after its epoch has committed.
# Right: its line is not published twice. With CONTROL=1 the input has no such option, and asks.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
start_minio bucket; build_copy; up 1
s3() { curl -fsS --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@" >/dev/null || broken "no answer from S3"; }
echo a >batch; s3 -T batch "$S3/bucket/in/first"
start copy.jar --in "in=s3://bucket/in?endpoint=$S3&follow=true$(pick '&repeats=new' '')" --out out=out
within 60 has_lines 1 || broken "no output"
s3 -T batch "$S3/bucket/in/second"; s3 -X DELETE "$S3/bucket/in/first"
settle 2 60; [ "$(output)" = a ] && right "it was read once"
wrong "the output is [$(output)]"
