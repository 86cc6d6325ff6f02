#!/usr/bin/env bash
# A pipeline gives each time's day in the default zone. Its node is replaced by one in Tokyo, and the same time comes again.
# Right: it has the same day, or the pipeline stops and says why. With CONTROL=1 the new node has the old zone.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/../admitted/common.sh"
cat >Days.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.*;
public final class Days implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("in", Long.class).untimed()
        .map(String.class, t -> "" + LocalDate.ofInstant(Instant.ofEpochSecond(t), ZoneId.systemDefault())).writeTo("out");
  }
}
JAVA
build app Days; TZ=UTC up 1 --memory 64m; mkdir in; echo 82800 >in/a
submit app.jar --parallelism 1 --epoch 500ms --in 'in=in?follow=true' --out out=out
within 60 has_lines 1 || broken "no output"
zone=Asia/Tokyo; [ -z "${CONTROL:-}" ] || zone=UTC
run cluster down --dir "$D/c"; TZ=$zone up 1 --memory 64m; echo 82800 >>in/a
within 60 has_lines 2 || { [[ $(field problem)$(field crash) == *zone* ]] && right "it stops, and names the zone"; broken "no later output"; }
[ "$(sort -u out/* | wc -l)" = 1 ] && right "both have one day"
wrong "one time has the days $(cat out/* | paste -sd ' ')"
