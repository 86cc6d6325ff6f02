#!/usr/bin/env bash
# A reader moves files away. The leader dies between the note of a rename and the rename, which is its next system call, and that one hidden copy is deleted while it is down.
# The next leader finds the folder just as if the file had been shown and moved, so it goes on, and the records are lost. strace holds each rename back, so that the kill falls there.
# Right: every record arrives, or the output stops and asks. With CONTROL=1, the copy is left alone. With EARLY=1, the note goes too, as if the leader had died a call sooner.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
source "$HERE/../admin/common.sh"
mkdir taken
take() { mv out/*.jsonl taken 2>/dev/null; has_lines "$1" taken; }
noted() { note=$(compgen -G 'out/.reprise/p/counts/.*-moving') && [ -e "${note%-moving}" ]; }
items 1 10; up 1 --memory 64m
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out >/dev/null || broken "no submit"
within 60 take 10 || broken "no output"
leader=$(<c/node-0/pid)
strace -f -o /dev/null -e trace=/^rename -e inject=/^rename:delay_enter=2s -p "$leader" 2>traced & STARTED+=($!)
within 10 grep -q attached traced || broken "strace can't attach: $(<traced)"
items 11 20
within 60 noted || broken "no note"
kill -9 "$leader"; sleep 3
noted || broken "the leader did not die before its rename"
[ -n "${CONTROL:-}" ] || rm "${note%-moving}" ${EARLY:+"$note"}
up 1; items 21 30
asks() { field p problem | grep -q "can't tell"; }
settled() { take 30 || asks; }
within 25 settled && right "$(cat taken/* | wc -l) lines arrived, and the problem is $(field p problem)"
grep -q '"id":30\b' taken/* || broken "the output did not go on"
wrong "expected 30 lines or a question; got $(cat taken/* | wc -l), and the problem is $(field p problem)"
