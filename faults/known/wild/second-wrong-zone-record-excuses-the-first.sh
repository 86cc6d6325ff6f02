#!/usr/bin/env bash
# In a backlog, a device whose zone is nine hours ahead has uploaded two readings that are a quarter of an hour apart.
# The sound records after them should be counted, or the pipeline should stop. The control has only the first reading.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"
cat >Counts.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Counts implements PipelineDefinition {
  public record Scan(String depot, long ts) {}
  public record Count(String depot, long scans) {}
  public void define(Pipeline p) {
    p.read("in", Scan.class).eventTime(Scan::ts, Duration.ofSeconds(1)).keyBy(Scan::depot)
        .window(Windows.tumbling(Duration.ofSeconds(1)))
        .aggregate("count", Count.class, Aggregate.count(), (depot, _, n) -> new Count(depot, n)).writeTo("out");
  }
}
J
build counts Counts; up 1; now=$(date +%s%3N)
scan() { echo "{\"depot\":\"$1\",\"ts\":$((now + $2 * 60000))}"; }
{ for m in {-60..-31}; do scan york $m; done; scan tokyo 495; triggered && scan tokyo 510; for m in {-30..-1}; do scan york $m; done; } | put in/a.jsonl
start counts.jar --in 'in=in?follow=true&rate=10' --out out=out
counted() { cat out/* 2>/dev/null | jq -s 'map(select(.depot == "york") | .scans) | add // 0'; }
sleep 7; settle 30 30
problem | grep -qiE 'future|ahead|watermark|late' && right "$(problem)"
[ "$(counted)" = 60 ] && right "all 60 scans are in windows"
wrong "$(counted) of 60 sound scans are in windows, and the pipeline runs on with no problem in its status"
