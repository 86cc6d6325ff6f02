#!/usr/bin/env bash
# A followed log is rotated between two listings, without repeats=rotated.
# Right: the new log is read. With CONTROL=1, the input has repeats=rotated.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
build_copy; up 1 --memory 128m; echo 1 | arrive a.log
submit copy.jar --parallelism 1 --epoch 1s --in "in=in?follow=true&files=*.log${CONTROL:+&repeats=rotated}" --out out=out
within 40 has_lines 1 || broken "no output"
"$R" stop p >/dev/null; mv in/a.log in/a.log.1; echo 2 >in/a.log; "$R" resume p >/dev/null
settled() { has_lines 2 || complains; }
within 20 settled; has_lines 2 && right "the new log was read"
wrong "it stopped: $(field problem)"
