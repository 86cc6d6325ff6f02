#!/usr/bin/env bash
# Marks: release-0.2.0
# Release 0.2.0 submits a pipeline that counts each key's records, and forgets a count 100 s after it was last written. The pipeline carries
# on under this release, and is upgraded to change only its epoch. The count of a key that has a timer set then gets a new lifetime.
# Right: each count starts again at 1 after a pause of 140 s. With CONTROL=1, the upgrade is left out.
source "$(dirname "$0")/../lib.sh"
[ -x "${OLD_REPRISE:-}" ] || broken "set OLD_REPRISE"
NEW=$R R=$OLD_REPRISE LIB=$(dirname "$OLD_REPRISE")/.build/reprise.jar
cat >Recent.java <<'JAVA'
package com.example;

import dev.reprise.api.*;
import java.time.Duration;

public final class Recent implements PipelineDefinition {
  public record Visit(String key, long second) {}

  public record Counted(String key, long second, long n) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline.read("visits", Visit.class).eventTime(it -> 1_700_000_000_000L + 1000 * it.second(), Duration.ZERO)
        .keyBy(Visit::key).expireAfter(Duration.ofSeconds(100))
        .process("count", Long.class, Counted.class, (visit, state, out) -> {
          if (visit.key().equals("timed")) state.wakeAt(state.time() + 60_000);
          out.emit(new Counted(visit.key(), visit.second(), state.set(state.orElse(0L) + 1)));
        }, (key, state, out) -> {})
        .writeTo("counts");
  }
}
JAVA
build recent Recent; mkdir in
visits() { printf '{"key":"%s","second":%d}\n' "$@" >>in/a.jsonl; within 60 has_lines "$(wc -l <in/a.jsonl)" || broken "no output"; }
: >in/a.jsonl
up 1 --memory 64m
"$R" submit recent.jar --name p --epoch 1s --parallelism 1 --in 'visits=in?follow=true' --out counts=out >/dev/null || broken "no submit"
visits plain 50 timed 50
"$R" cluster down --dir "$D/c" >/dev/null
R=$NEW
up 1
visits clock 95
[ -n "${CONTROL:-}" ] || "$R" upgrade p --epoch 2s >said 2>&1 || right "the upgrade is refused: $(<said)"
visits clock 180
visits plain 190 timed 190
got=$(cat out/* | jq -r 'select(.second == 190) | "\(.key)=\(.n)"' | xargs)
[ "$got" = "plain=1 timed=1" ] && right "both counts had expired"
wrong "140 s after they were last written, the counts are $got, and both should be 1"
