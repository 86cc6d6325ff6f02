#!/usr/bin/env bash
# A followed log is rotated to a name that is not input, and its writer adds one more line to it.
# Right: that line is published. With CONTROL=1, it is written to the new log.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
build_copy; up 1 --memory 128m; echo 1 | arrive a.log
submit copy.jar --parallelism 1 --epoch 1s --in 'in=in?follow=true&files=*.log&repeats=rotated' --out out=out
within 40 has_lines 1 || broken "no output"
mv in/a.log in/a.log.1; echo 2 >in/a.log
within 20 has_lines 2 || broken "the new log was not read"
if [ -n "${CONTROL:-}" ]; then echo 3 >>in/a.log; else echo 3 >>in/a.log.1; fi
within 5 has_lines 3 && right "the late line was read"
wrong "it was not read: $(field problem)"
