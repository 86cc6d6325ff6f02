#!/usr/bin/env bash
# A cluster has been rolled from 0.6.0, and its level has not been raised. A pipeline is upgraded so that its state has a Date, which is new in this release.
# That should be refused, as sendTo is, or the pipeline should still run once the cluster is rolled back. With CONTROL=1 the field is an Instant.
# Marks: release-0.6.0
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
[ -x "${REPRISE_060:-}" ] || broken "set REPRISE_060"
NEW=$R; mkdir in
cat >Count.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Count implements PipelineDefinition {
  public record Event(String k) {}
  public record Seen(long n /*field*/) {}
  public void define(Pipeline p) {
    p.read("in", Event.class).untimed().keyBy(Event::k).process("count", Seen.class, Long.class,
        (event, state, out) -> out.emit(state.set(new Seen(state.orElse(new Seen(0 /*value*/)).n() + 1 /*value*/)).n())).writeTo("out");
  }
}
JAVA
[ -n "${CONTROL:-}" ] && type=java.time.Instant value=java.time.Instant.EPOCH || type=Date value='new Date(0)'
build first Count; build second Count "s|/\*field\*/|, Optional<$type> last|; s|/\*value\*/|, Optional.of($value)|g"
event() { echo '{"k":"a"}' >>in/a.jsonl; within 40 has_lines "$1"; }
switch_to() { "$R" cluster down --dir c >/dev/null; R=$1; up 1; }

R=$REPRISE_060; up 1 --memory 128m; touch in/a.jsonl
"$R" submit first.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >/dev/null && event 1 || broken "no output on 0.6.0"
switch_to "$NEW"
"$R" upgrade p second.jar >upgrade.log 2>&1 || right "the upgrade is refused: $(head -1 upgrade.log)"
event 2 || broken "no output after the upgrade"
switch_to "$REPRISE_060"
event 3 && right "the pipeline runs after the way back"
wrong "the level is still 6, and after the way back the pipeline fails: $(field p problem | cut -c1-150)"
