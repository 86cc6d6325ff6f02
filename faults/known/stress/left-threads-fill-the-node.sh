#!/usr/bin/env bash
# A pipeline refreshes a static table of 40 MiB on a timer of its own, and is upgraded twelve times. Each old copy's thread goes on running, also after
# cancel, and keeps its table. The node's heap is then full for good, and it blames and stops a neighbour that holds next to nothing.
# Right: after the pipeline is cancelled, none of its code runs, and the neighbour was never stopped.
# Marks: race
export REPRISE_JAVA_OPTS=-Xmx512m
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Rates.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.nio.file.*;
import java.util.concurrent.*;
public final class Rates implements PipelineDefinition {
  public record Row(long n) {}
  static final class Table {
    static final long[][] RATES = new long[320][16384];
    static {
      Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(Table::refresh, 0, 1, TimeUnit.SECONDS);
    }
    static void refresh() {
      RATES[0][0]++;
      try {
        Files.writeString(Path.of("FOLDER/refreshes"), "x", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      } catch (java.io.IOException _) {
      }
    }
  }
  public void define(Pipeline p) {
    boolean plain = p.parameter("version").equals("plain");
    p.read("rows", Row.class).untimed().filter(row -> plain || Table.RATES[1][1] == 0).writeTo("out");
  }
}
JAVA
build app Rates "s#FOLDER#$D#"; REPRISE_AUDIT_EVERY=0s up 1 --memory 64m
mkdir in; touch in/a.jsonl
for n in $(seq 500); do echo '{"n":1}' >>in/a.jsonl; sleep 0.2; done & STARTED+=($!)
submit() { "$R" submit app.jar --name $1 --set version=$2 --parallelism 1 --epoch 500ms --in 'rows=in?follow=true' --out out=$1 >/dev/null 2>&1; }
submit neighbour plain && submit rates 0 || broken "submit"
for version in $(seq 12); do sleep 1; timeout 15 "$R" upgrade rates --set version=$version >/dev/null 2>&1 || break; done
sleep 5; timeout 20 "$R" cancel rates >/dev/null 2>&1; sleep 5
before=$(wc -c <refreshes); sleep 3; runs=$(($(wc -c <refreshes) - before))
attempt=$(timeout 20 "$R" status neighbour --json | jq .attempt)
grep -a -E "HeapGuard|OutOfMemory" c/node-0/log | cut -c1-200 | head -8
[ "$runs" = 0 ] && [ "$attempt" = 1 ] && right "nothing of the pipeline is left"
wrong "expected 0 refreshes in 3 s after cancel, and the neighbour in attempt 1; got $runs refreshes, and attempt ${attempt:-unknown, as the node is down}"
