#!/usr/bin/env bash
# While the pipeline is stopped, a log that was rotated before gets a late line, and is compressed.
# Right: the line is read from the archive. With CONTROL=1 the log is left as it is.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
build_copy; up 1; echo a | put in/app.log; start copy.jar --in 'in=in?follow=true&files=*.log&repeats=rotated' --out out=out
within 60 has_lines 1 || broken "no output"
mv in/app.log in/app.log.1; echo c | put in/app.log; within 60 has_lines 2 || broken "the new log is not read"
run stop p; echo b >>in/app.log.1; ! triggered || gzip in/app.log.1; run resume p
settle 3 60; [ "$(output)" = 'a b c' ] && right "every line was read"
wrong "the output is [$(output)]: $(problem)"
