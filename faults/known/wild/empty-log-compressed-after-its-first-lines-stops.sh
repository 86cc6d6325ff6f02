#!/usr/bin/env bash
# An empty log that a task has open gets its first line, and is compressed before the task looks again. A brief pause of the node stages that.
# Right: the line is read. With CONTROL=1 the log had a line before.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
build_copy; up 1; : | put in/app.log; echo a >"in/$(pick other app).log"
start copy.jar --in 'in=in?follow=true&files=*.log&repeats=rotated' --out out=out
within 60 has_lines 1 || broken "no output"
node=$(<c/node-0/pid); kill -STOP "$node"; echo b >>in/app.log; gzip -c in/app.log >in/app.log.1.gz; rm in/app.log; kill -CONT "$node"
settle 2 60; [ "$(output)" = 'a b' ] && right "every line was read"
wrong "the output is [$(output)]: $(problem)"
