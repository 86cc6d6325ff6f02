#!/usr/bin/env bash
# An input that has not kept pace with the clock gets a record that is nine hours ahead, and only later a sound one.
# Right: the open window is not published without the sound record. With CONTROL=1 there is no wrong record.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/../admitted/common.sh"
cat >Hours.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Hours implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("in", Long.class).eventTime(t -> t, Duration.ZERO).keyBy(t -> "all").window(Windows.tumbling(Duration.ofHours(1)))
        .aggregate("count", Long.class, Aggregate.count(), (key, window, count) -> count).writeTo("out");
  }
}
JAVA
build app Hours; up 1 --memory 64m; mkdir in
now=$(date +%s)000; echo $((now - 3 * 3600000)) >in/a; [ -n "${CONTROL:-}" ] || echo $((now + 9 * 3600000)) >>in/a
submit app.jar --parallelism 1 --epoch 500ms --in 'in=in?follow=true&idle=never' --out out=out
settled() { complains || { [ "$(field sourceRecords)" -ge "$(wc -l <in/a)" ] && [ "$(field published)" -ge 4 ]; }; }
within 60 settled || broken "the input is not read"
within 10 has_lines 1 && wrong "the wrong record closed a window, which was published with the count $(cat out/*)"
right "no window has closed"
