#!/usr/bin/env bash
# A followed file stops the pipeline at a bad line, behind lines that are committed. The line is mended with `sed -i`, which writes another file.
# The rest should be read, or the status should say what to do now. The control mends the line in place.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"
build_copy; build numbers Copy 's/String.class, Format.text())/Long.class)/; s/, Format.text()//'; up 1; seq 1 3 | put in/a
start numbers.jar --in 'in=in?follow=true' --out out=out
within 40 has_lines 3 || broken "no output"
printf '4\nx\n6\n' >>in/a
within 20 complains || broken "it did not stop"
if triggered; then sed -i s/x/5/ in/a; else printf 5 | dd of=in/a bs=1 seek=8 conv=notrunc status=none; fi
within 40 has_lines 6
[ -z "${DEBUG:-}" ] || { "$R" status p; "$R" answer p; tail -n 30 c/node-*/*log | cut -c1-300; }
judge '1 2 3 4 5 6' 'reprise answer|replaced'
