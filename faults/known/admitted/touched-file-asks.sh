#!/usr/bin/env bash
# A followed file is touched under repeats=rotated, and then grows.
# Right: its new line is published with no question. With CONTROL=1, it is not touched.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
build_copy; up 1 --memory 128m; echo 1 | arrive a
submit copy.jar --parallelism 1 --epoch 1s --in 'in=in?follow=true&repeats=rotated' --out out=out
within 40 has_lines 1 || broken "no output"
[ -n "${CONTROL:-}" ] || { touch in/a; within 10 complains; }
echo 2 >>in/a
within 5 has_lines 2 && right "it was read on"
wrong "it waits: $(field problem)"
