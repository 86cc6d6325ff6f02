#!/usr/bin/env bash
# At feature level 7, another host's log is delivered during a stop, compressed and with its time of writing. It is younger than the input, but older than the last committed line.
# Its line should be read, or the status should name the archive. The control stays on 0.7.0.
# Marks: race release-0.7.0
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"
NEW=$R; R=${REPRISE_070:?}; build_copy; up 1; echo 1 | put in/a.log
triggered && R=$NEW; run cluster restart --dir c
start copy.jar --in 'in=in?follow=true&files=*.log&repeats=rotated' --out out=out
within 60 has_lines 1 || broken "no output"
sleep 2; echo 2 | gzip >b.log.1.gz; sleep 2; echo 3 >>in/a.log
within 60 has_lines 2 || broken "no output"
run stop p; mv b.log.1.gz in/; echo 4 >>in/a.log; run resume p
settle 3 40; within 10 complains
judge '1 2 3 4' 'b\.log'
