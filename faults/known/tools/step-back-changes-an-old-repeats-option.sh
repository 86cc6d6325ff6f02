#!/usr/bin/env bash
# Release 0.6.0 follows a growing log with repeats=new. The cluster is rolled, its level is raised, and the pipeline steps back to epoch 1.
# A stored repeats=new keeps its meaning, so lines that are then appended should be read. With CONTROL=1 it steps back to epoch 2.
# Marks: release-0.6.0
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
[ -x "${REPRISE_060:-}" ] || broken "set REPRISE_060"
cat >Copy.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public void define(Pipeline p) { p.read("in", Long.class).untimed().writeTo("out"); }
}
JAVA
NEW=$R; build copy Copy; mkdir in; echo 1 >in/app.jsonl
R=$REPRISE_060; up 1 --memory 128m
"$R" submit copy.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true&repeats=new' --out out=out >/dev/null && within 60 has_lines 1 || broken "no output on 0.6.0"
sleep 2; echo 2 >>in/app.jsonl; within 30 has_lines 2 || broken "0.6.0 does not follow the log"
"$R" cluster down --dir c >/dev/null; R=$NEW; up 1; "$R" level --raise 7 >/dev/null || broken "no level"
"$R" upgrade p --from-epoch "$([ -n "${CONTROL:-}" ] && echo 2 || echo 1)" --out out=again >back.log 2>&1 || right "the step back is refused: $(head -1 back.log)"
has() { grep -qsx "$1" again/*; }
within 60 has 2 || broken "no output after the step back"
sleep 3; echo 3 >>in/app.jsonl
within 30 has 3 && right "the log is still followed"
wrong "the appended line is not read: $("$R" status p | grep -iE 'problem|question|answer|wait' | head -2 | cut -c1-300)"
