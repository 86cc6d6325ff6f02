#!/usr/bin/env bash
# A cache of 385,000 entries (379 MiB of a 512 MiB heap) fills as records come, and then stays as it is.
# Right (as on 0.3.0, which takes 16 s): the job ends. MIB=350 or MIB=370, a smaller cache, passes.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
export REPRISE_JAVA_OPTS=-Xmx512m
mkdir in
cat >App.java <<J
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class App implements PipelineDefinition {
public record In(long id) {}
static final class T { static final Map<Long, byte[]> CACHE = new HashMap<>(); }
public void define(Pipeline p) {
  p.read("in", In.class).untimed().map(In.class, it -> {
    List<String> work = new ArrayList<>();
    for (int i = 0; i < 20000; i++) work.add("x" + i);
    for (int i = 0; i < 100; i++) T.CACHE.computeIfAbsent((it.id() * 100 + i) % (${MIB:-385} * 1000), k -> new byte[976]);
    return new In(work.size());
  }).writeTo("out");
}
}
J
build p App
seq 6000 | sed 's/.*/{"id":&}/' >in/a.jsonl; up 1 --memory 32m; start=$SECONDS
timeout 35 "$R" submit p.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1; code=$?
grep -q 'heap is full' c/node-0/log && wrong "the node stopped it: $("$R" status p | grep -m1 heap)"
[ $code = 0 ] && right "done in $((SECONDS - start)) s"
broken "$(<said)"
