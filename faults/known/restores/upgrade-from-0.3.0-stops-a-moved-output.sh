#!/usr/bin/env bash
# After a plain change of leader on S3, where a reader has moved the previous epoch's files away, an upload that has gone is taken
# to have been completed, and the output carries on (pipelines.md, "When a file is in doubt"). So it should after 0.3.0 was killed
# just after it completed one. A proxy loses the last request of that epoch. CONTROL=1 has this release throughout.
# Marks: release-0.3.0
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
NEW=$R
[ -n "${CONTROL:-}" ] || R=${REPRISE_030:-}
[ -x "$R" ] || broken "REPRISE_030 is not set"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Item(long id) {}
  public void define(Pipeline p) { p.read("items", Item.class).untimed().writeTo("copies"); }
}
J
build copy Copy
start_minio data
cat >proxy.py <<'P'
import os, re, socket, sys, threading
def pump(source, sink, watch):
    try:
        while data := source.recv(1 << 16):
            if watch and os.path.exists("armed"):
                if os.path.exists("completed") and re.match(rb"PUT \S+/\.\d{10} ", data):
                    open("held", "w").close()
                    return
                if re.match(rb"POST \S+\.jsonl\?uploadId", data):
                    open("completed", "w").close()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass
server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    near, far = server.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[2])))
    threading.Thread(target=pump, args=(near, far, True)).start()
    threading.Thread(target=pump, args=(far, near, False)).start()
P
port=$(free_port)
python3 proxy.py "$port" "${S3##*:}" & STARTED+=($!)
s3() { curl -fs --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"; }
# take ID: a reader moves the files away. Says whether it has had that record.
take() {
  for file in minio/data/out/*.jsonl; do
    [ -e "$file" ] && s3 "$S3/${file#minio/}" >>got && s3 -X DELETE "$S3/${file#minio/}"
  done
  grep -qs ":$1}" got
}
mkdir in && echo '{"id":1}' >in/a.jsonl
up 1
"$R" submit copy.jar --name p --epoch 1s --parallelism 1 --in "items=$D/in?follow=true" --out "copies=s3://data/out?endpoint=http://127.0.0.1:$port" >/dev/null || broken "no pipeline"
within 40 take 1 || broken "no output"
sleep 2 && touch armed && echo '{"id":2}' >>in/a.jsonl
within 20 test -e held && kill -9 "$(<c/node-0/pid)" && within 10 take 2 || broken "the moment was missed"
rm armed && R=$NEW && up 1
echo '{"id":3}' >>in/a.jsonl
within 30 take 3 || wrong "the output has stopped: $("$R" status p --json | jq -r .problem | cut -c1-200)"
[ "$(wc -l <got)" = 3 ] || wrong "a record came twice"
right "the output carried on"
