#!/usr/bin/env bash
# A reader moves files away. The leader dies between an epoch's mark and the rename that shows its file, and that one hidden copy is deleted while it is down.
# Meanwhile the reader takes an earlier file, which changes the time of the directory.
# The next leader finds the folder just as if the file had been shown and moved, so it goes on, and the records are lost.
# Right: every record arrives, or the output stops and asks. With CONTROL=1, the copy is left alone. With SWEEP=1, every hidden copy goes, which is noticed.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
source "$HERE/../admin/common.sh"
mkdir taken
take() { mv out/*.jsonl taken 2>/dev/null; has_lines "$1" taken; }
items 1 10; up 1 --memory 64m
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out >/dev/null || broken "no submit"
within 60 take 10 || broken "no output"
for ((sent = 20; sent <= 100; sent += 10)); do
  timeout 30 python3 - "$(<c/node-0/pid)" <<'PY' &
import os, sys
marks = lambda: {name for name in os.listdir("out/.reprise/p/counts") if len(name) == 11}
known = marks()
while marks() <= known: pass
os.kill(int(sys.argv[1]), 9)
PY
  sleep 0.5; items $((sent - 9)) $sent; wait $! || broken "no mark"; sleep 0.5
  take $sent || break
  up 1
done
((sent <= 100)) || broken "the leader never died before its rename"
[ -n "${CONTROL:-}" ] || (cd out && rm $(jq -r '.tickets[]' .reprise/p/counts/.??????????) ${SWEEP:+-f .reprise/p/counts/.0*-*}) || broken "no hidden copy"
touch out/earlier && rm out/earlier
up 1; items $((sent + 1)) $((sent + 10))
asks() { field p problem | grep -q "can't tell"; }
settled() { take $((sent + 10)) || asks; }
within 25 settled && right "$(cat taken/* | wc -l) lines arrived, and the problem is $(field p problem)"
wrong "expected $((sent + 10)) lines or a question; got $(cat taken/* | wc -l), and the problem is $(field p problem)"
