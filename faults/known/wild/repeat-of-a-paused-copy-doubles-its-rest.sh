#!/usr/bin/env bash
# A file that was read is copied within its folder, and the copy pauses. It asks, and is truly answered to be a repeat. Then the copy ends.
# Its rest is the original's too, so it should not be read, or should ask again. In the control the copy has ended before the answer.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"
build_copy; up 1; seq 1 9 | put in/a
start copy.jar --in 'in=in?follow=true' --out out=out
within 40 has_lines 9 || broken "no output"
head -n "$(pick 4 9)" in/a >in/b
within 20 complains || wrong "the copy did not ask: $(output)"
sleep 2; run answer p --repeat b; sleep 6
triggered && tail -n +5 in/a >>in/b
sleep 8
[ "$(output)" = "$(seq -s ' ' 9)" ] && right "each line was read once"
wrong "the output is $(output)"
