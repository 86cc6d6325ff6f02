#!/usr/bin/env bash
# A running store is backed up file by file, in the order of their names, as `aws s3 sync` or `rsync` would do it.
# That takes some seconds, so the manifest is newer than the data. The backup is restored and the output redirected, as the
# manual says. The pipeline never runs again, and the captures that it lists are torn.
# Right: the new place gets the last record. With CONTROL=1, the cluster is down while the backup is taken.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
source "$HERE/common.sh"
items 1 10
up 1 --memory 64m
"$R" submit tally.jar --name p --epoch 1s --parallelism 2 --in 'items=in?follow=true' --out counts=out >/dev/null || broken "no submit"
(for ((n = 11; ; n += 10)); do items $n $((n + 9)); sleep 0.2; done) & writer=$!; STARTED+=($!)
within 60 has_lines 400 || broken "no output"

[ -z "${CONTROL:-}" ] || "$R" cluster down --dir "$D/c" >/dev/null
tar -C c --sort=name --checkpoint=3 --checkpoint-action=sleep=1 -cf backup.tar store 2>/dev/null
up 1
sleep 3; kill $writer; items 1000001 1000001

"$R" cluster down --dir "$D/c" >/dev/null && rm -rf c/store c/node-* && tar -C c -xf backup.tar && up 1
timeout 60 "$R" upgrade p --out counts=rescued --redirect counts >/dev/null 2>&1
has_last() { grep -qs '"id":1000001' rescued/*.jsonl; }
within 30 has_last && "$R" audit p >/dev/null 2>&1 && right "the restored pipeline goes on, and its captures replay"
echo "audit: $("$R" audit p 2>&1 | tail -n 1)"
wrong "the restored pipeline is $(field p state): $(field p problem | sed "s,$D/,,g")"
