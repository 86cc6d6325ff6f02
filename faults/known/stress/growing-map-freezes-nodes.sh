#!/usr/bin/env bash
# A pipeline remembers every id that it has seen in a static HashSet, which is the commonest way to fill a heap. The node then spends nearly all its time in
# full collections, and the guard is not told, since the JVM has not yet cleared its soft array. The neighbour stops committing, and commands say that no cluster is up.
# Right: "Fills the heap: its neighbours are paused while it is found, which takes well under a second". This allows 20 full collections.
# Marks: race
export REPRISE_JAVA_OPTS="-Xmx512m -Xlog:gc:file=gc.log"
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Seen.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Seen implements PipelineDefinition {
  public record Batch(String name, int scans) {}
  static final Set<String> SEEN = new HashSet<>();
  public void define(Pipeline p) {
    p.read("batches", Batch.class).untimed().filter(batch -> {
      for (int i = 0; i < batch.scans(); i++) SEEN.add(String.format("%s-%d", batch.name(), i));
      return true;
    }).writeTo("out");
  }
}
JAVA
build app Seen; REPRISE_AUDIT_EVERY=0s up 1 --memory 64m
mkdir good bad; echo '{"name":"a","scans":1}' >good/a.jsonl; seq 100000 | sed 's/.*/{"name":"batch&","scans":100}/' >bad/a.jsonl
"$R" submit app.jar --name neighbour --epoch 500ms --parallelism 1 --in 'batches=good?follow=true' --out out=out >/dev/null 2>&1 || broken "submit"
within 30 has_lines 1 || broken "no output"
"$R" submit app.jar --name seen --parallelism 1 --in 'batches=bad?follow=true' --out out=seen >/dev/null 2>&1 || broken "submit"
fulls() { grep 'Pause Full' gc.log | grep -vc 'System.gc'; }
decided() { grep -qa "filled its node's heap" c/node-0/log || (($(fulls) > 40)) || ! kill -0 "$(<c/node-0/pid)"; }
within 110 decided || broken "the heap did not fill"
grep 'Pause Full' gc.log | tail -3; grep -a 'HeapGuard' c/node-0/log | cut -c1-150
paused=$(awk '/Pause Full/ { sum += $NF } END { print int(sum / 1000) }' gc.log)
kill -0 "$(<c/node-0/pid)" && (($(fulls) <= 20)) && right "it was found after $(fulls) full collections, of $paused s in all"
timeout 20 "$R" status neighbour 2>&1 | head -3 | cut -c1-150
wrong "expected the pipeline to be stopped within 20 full collections; got $(fulls), which paused the node for $paused s"
