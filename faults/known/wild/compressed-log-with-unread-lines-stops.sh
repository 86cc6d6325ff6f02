#!/usr/bin/env bash
# While the pipeline is stopped, its log gets a line and is compressed, as logrotate's plain `compress` does.
# Right: the line is read from the archive. With CONTROL=1 the log is only renamed.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
build_copy; up 1; echo a | put in/app.log; start copy.jar --in 'in=in?follow=true&files=*.log&repeats=rotated' --out out=out
within 60 has_lines 1 || broken "no output"
run stop p; echo b >>in/app.log; mv in/app.log in/app.log.1; ! triggered || gzip in/app.log.1; echo c | put in/app.log; run resume p
settle 3 60; [ "$(output)" = 'a b c' ] && right "every line was read"
wrong "the output is [$(output)]: $(problem)"
