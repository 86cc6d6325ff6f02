#!/usr/bin/env bash
# A node's store is mistyped as s3:/data/store?endpoint=..., with one slash. Right: it is refused, as an input or an output now is.
# But the node starts on a local folder called "s3:", and nothing reaches the bucket. With CONTROL=1 the URL is right.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
start_minio data; export REPRISE_STORE="s3:/${CONTROL:+/}data/store?endpoint=$S3"
"$R" node --dir n --listen "127.0.0.1:$(free_port)" --memory 128m >log 2>&1 & STARTED+=($!); node=$!
within 40 eval 'grep -qs "is listening" log || ! kill -0 $node 2>/dev/null' || broken "$(<log)"
[ -d s3: ] || right "no local store: $(tail -1 log)"
wrong "$(grep -o 'its store is.*' log)"
