#!/usr/bin/env bash
# A file of an input that declares nothing gets a line and is deleted while the pipeline is stopped. Nothing tells that from a file that was only deleted.
# Right: the line is read, or the pipeline stops. With CONTROL=1, the file leaves an archive.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
build_copy; up 1 --memory 128m; echo 1 | arrive a.log
submit copy.jar --parallelism 1 --epoch 1s --in "in=in?follow=true&files=*.log" --out out=out
within 40 has_lines 1 || broken "no output"
run stop p; echo 2 >>in/a.log
[ -z "${CONTROL:-}" ] || gzip <in/a.log >in/a.log.1.gz
rm in/a.log; echo 3 | arrive b.log; run resume p
settled() { has_lines 2 || complains; }
within 40 settled || broken "nothing was read"
complains && right "it stopped: $(field problem)"
has_lines 3 && right "the line was read"
wrong "the line was lost"
