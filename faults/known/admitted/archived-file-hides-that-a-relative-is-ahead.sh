#!/usr/bin/env bash
# A followed file is read and archived, and its pipeline is cancelled. The file is put back for a fork from epoch 1, which keeps no captures.
# Before the fork has caught up, an upgrade moves it to its parent's folder. That needs --republish. CONTROL=1 leaves the file where it is.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
step() { timeout 120 "$R" "$@" >last.log 2>&1 || broken "reprise $*: $(<last.log)"; }
build_copy; up 1; mkdir -p in archive; seq 1 200 >in/a
step submit copy.jar --name p --in "in=$D/in?follow=true" --out "out=$D/old" --parallelism 1 --epoch 1s
within 60 has_lines 200 old || broken "no output"
[ -n "${CONTROL:-}" ] || mv in/a archive
sleep 12; step cancel p
[ -n "${CONTROL:-}" ] || mv archive/a in
step fork p f --from-epoch 1 --in "in=$D/in?follow=true&rate=2" --out "out=$D/new" --capture none
sleep 15
"$R" upgrade f --out "out=$D/old" >last.log 2>&1 || { grep -q republish last.log && right "it was refused"; broken "$(<last.log)"; }
within 40 has_lines 205 old && wrong "without --republish, the old folder has twice: $(cat old/* | sort -n | uniq -d | xargs)"
right "nothing came twice"
