#!/usr/bin/env bash
# A followed JSON object has no line feed after its last row, and grows by a new version from one row to six. It is read and deleted.
# A new object of that name has the same first two rows, and a third that the old one never had: almost half of its bytes.
# Right (connectors.md, "Comes back shorter": "It is a new file if it differs from the old one", save in the last sixteenth; P32): it is read.
# With CONTROL=1 the new object ends in a line feed. With WHOLE=1 the old one had its six rows from the start.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Row(long id) {}
  public void define(Pipeline p) { p.read("in", Row.class).untimed().writeTo("out"); }
}
J
s3() { curl -fsS -o /dev/null --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@" "$S3/data/in/a.jsonl" || broken "no S3"; }
version() { s3 -X PUT --data-binary "$(seq 101 $((100 + $1)) | sed "s,.*,{\"id\":&},")"; }
build app Copy; start_minio data; up 1 --memory 128m; version "$([ -n "${WHOLE:-}" ] && echo 6 || echo 1)"
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in "in=s3://data/in?endpoint=$S3&follow=true" --out out=out >said 2>&1 || broken "$(<said)"
within 60 has_lines 1 || broken "no output"; [ -n "${WHOLE:-}" ] || version 6; within 30 has_lines 6 || broken "it does not read on"
sleep 2; s3 -X DELETE; sleep 6
s3 -X PUT --data-binary $'{"id":101}\n{"id":102}\n{"id":999999999}'"${CONTROL:+$'\n'}"
within 15 has_lines 9 && right "the new object is read"
wrong "the new object is not read: $("$R" status p --json | jq -r .problem)"
