# What the cases of this folder share: copy.jar, which copies numbers, and a followed bucket.
build_numbers() {
  cat >Numbers.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Numbers implements PipelineDefinition {
  public void define(Pipeline p) { p.read("in", Long.class).untimed().writeTo("out"); }
}
JAVA
  build copy Numbers
}
follow_bucket() {
  build_numbers; start_minio data; up 1 --memory 128m
  "$R" submit copy.jar --name p --parallelism 1 --epoch 1s --in "in=s3://data/in?endpoint=$S3&follow=true" --out out=out >said 2>&1 || broken "$(<said)"
}
s3_delete() { s3_put "$1" -X DELETE </dev/null; }
count() { cat out/* | grep -cx "$1"; }
s3_put() { curl -fsS -o /dev/null --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT --data-binary @- "${@:2}" "$S3/$1" || broken "no upload"; }
# churn FIRST LAST: that many one-line files come to in/, are published, and go. Three more make the input forget older ones.
churn() {
  local had=$(cat out/* 2>/dev/null | wc -l) n
  for n in $(seq $1 $2); do echo $n >in/c$n.jsonl; done
  within 90 has_lines $((had += $2 - $1 + 1)) || broken "no output"
  rm in/c*.jsonl; sleep 3
  for n in $(seq $(($2 + 1)) $(($2 + 30))); do echo $n >in/k$n.jsonl; done
  within 40 has_lines $((had + 30)) || broken "later files were not read"; sleep 2
}
follow_folder() {
  build_numbers; mkdir in; up 1 --memory 128m
  "$R" submit copy.jar --name p --parallelism ${1:-1} --epoch 1s --in "in=in?follow=true" --out out=out >said 2>&1 || broken "$(<said)"
}
problem() { "$R" status p --json | jq -r '.problem // empty'; }
