#!/usr/bin/env bash
# The store takes 3 s over each log. Every node gets SIGTERM, as `cluster down` or an upgrade of Reprise has it.
# The nodes do not wait for their logs, so the captures of epochs that were published become gaps.
# Right: no epoch is a gap, since the logs would have landed well within the 20 s that SIGTERM allows.
# With CONTROL=1, the nodes get SIGTERM one at a time, by `cluster restart`.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
source "$HERE/common.sh"
start_minio bucket
port=$(free_port)
python3 "$HERE/slow-logs.py" "$port" "${S3##*:}" & STARTED+=($!)
export REPRISE_STORE="s3://bucket/store?endpoint=http://127.0.0.1:$port"
sleep 1
items 1 10
up 2 --memory 128m --store "$REPRISE_STORE"
"$R" submit tally.jar --name p --epoch 2s --parallelism 2 --in 'items=in?follow=true' --out counts=out >/dev/null || broken "no submit"
(for ((n = 11; ; n += 10)); do items $n $((n + 9)); sleep 0.2; done) & STARTED+=($!)
within 60 has_lines 400 || broken "no output"
with() { "$R" captures p --json | jq -r "select(.status == \"$1\") | .epoch" | xargs; }
[ -z "$(with gap)" ] || broken "there were gaps before"

if [ -n "${CONTROL:-}" ]; then
  "$R" cluster restart --dir "$D/c" >/dev/null || broken "no restart"
else
  nodes=$(cat c/node-*/pid); began=$SECONDS
  kill -TERM $nodes
  gone() { for node in $nodes; do ! grep -qsaF "$D" "/proc/$node/cmdline" || return 1; done; }
  within 40 gone || broken "the nodes do not stop"
  took=$((SECONDS - began))
  up 2
fi
"$R" stop p >/dev/null || broken "no stop"
[ -z "$(with pending)" ] || broken "epochs are still pending"
[ -z "$(with gap)" ] && right "every epoch is listed"
wrong "the nodes left after ${took:-?} s, and these epochs are gaps: $(with gap)"
