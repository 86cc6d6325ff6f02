#!/usr/bin/env bash
# Marks: release-0.4.0
# The guide to changing the release says to stop the nodes of 0.4.0 and "take a backup, since there is no other way back", and links to
# `reprise backup`, which only the new release has. The command reports a complete backup. The operator then starts the new release, and
# later goes back: the backup is put in the store's place, and 0.4.0 is started on it.
# Right: 0.4.0 carries on from the backup, or the command refuses or warns that it can't. With CONTROL=1, the backup is made by `cp -a`.
source "$(dirname "$0")/../lib.sh"
[ -x "${REPRISE_040:-}" ] || broken "set REPRISE_040"
NEW=$R R=$REPRISE_040 LIB=$(dirname "$REPRISE_040")/.build/reprise.jar
source "$HERE/../admin/common.sh"
items 1 70
up 1 --memory 64m
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out >/dev/null &&
  within 60 has_lines 70 && "$R" stop p >/dev/null && "$R" cluster down --dir "$D/c" >/dev/null || broken "0.4.0 did not run"
if [ -n "${CONTROL:-}" ]; then
  cp -a c/store backup
else
  "$NEW" backup "$D/backup" >said 2>&1 || right "it refuses: $(<said)"
  grep -qiE '0\.4\.0|release' said && right "it warns: $(<said)"
  echo "backup said: $(<said)"
fi
R=$NEW
up 1
"$R" status p >/dev/null && "$R" cluster down --dir "$D/c" >/dev/null || broken "the new release did not run"

R=$REPRISE_040
mv c c-new && mkdir c && cp -a backup c/store
"$R" cluster up --dir "$D/c" --nodes 1 --memory 64m >said 2>&1 || wrong "0.4.0 does not start on the backup: $(tail -n 3 said)"
items 71 140
timeout 30 "$R" resume p >said 2>&1 && within 20 has_lines 140 && right "0.4.0 carries on from the backup"
wrong "0.4.0 can't use the backup, and the store itself has been converted: $(<said)"
