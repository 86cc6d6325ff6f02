#!/usr/bin/env bash
# Marks: release-0.4.0
# The volume that holds a stopped cluster of 0.4.0 and its output is snapshotted before the change of release. The new release reads a
# followed file, which is then deleted. The volume is rolled back. As the manual says for a backup of an earlier release, the operator
# runs `reprise restore` before starting the nodes, which answers that "every pipeline will wait".
# Right: the pipeline waits for --inputs-whole. With CONTROL=1, this release has run on the store before the snapshot.
source "$(dirname "$0")/../lib.sh"
[ -x "${REPRISE_040:-}" ] || broken "set REPRISE_040"
NEW=$R LIB=$(dirname "$REPRISE_040")/.build/reprise.jar
[ -n "${CONTROL:-}" ] || R=$REPRISE_040
source "$HERE/../admin/common.sh"
arrive() { items "$1" "$2" _new && mv in/_new "in/$3"; }
arrive 1 70 a.jsonl
up 1 --memory 64m
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=c/out >/dev/null &&
  within 60 has_lines 70 c/out && sleep 2 && "$R" cluster down --dir "$D/c" >/dev/null && cp -a c snapshot || broken "no snapshot"

R=$NEW
up 1
arrive 71 140 b.jsonl
within 60 has_lines 140 c/out && sleep 2 && rm in/b.jsonl && sleep 2 && "$R" cluster down --dir "$D/c" >/dev/null ||
  broken "the second file was not read"

arrive 141 210 c.jsonl
rm -rf c && mv snapshot c
"$R" restore >said 2>&1 || right "restore refuses: $(<said)"
up 1
within 15 has_lines 140 c/out || { [ "$(field p problem)" != null ] && right "it waits: $(field p problem)"; broken "nothing happened"; }
wrong "restore said \"$(<said)\", but the pipeline ran at once and skipped b.jsonl: a count of 30 is published as" \
  "$(cat c/out/* | jq 'select(.id == 210).n'), and its problem is $(field p problem). A second restore says: $("$R" restore 2>&1)"
