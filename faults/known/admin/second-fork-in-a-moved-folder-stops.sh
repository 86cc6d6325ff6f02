#!/usr/bin/env bash
# A cancelled pipeline's output folder is moved. A fork to it has a bug, writes nothing and is cancelled. A second fork has the fix.
# Right: it publishes; nothing was restored. CONTROL=1 leaves the folder where it was.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Item(long id) {}
  public void define(Pipeline p) {
    long by = Long.parseLong(p.parameter("by", "1"));
    p.read("items", Item.class).untimed().filter(it -> it.id() / by > 0).writeTo("copies");
  }
}
J
build copy Copy
mkdir in; echo '{"id":1}' >in/a.jsonl
up 1
"$R" submit copy.jar --name old --epoch 1s --parallelism 1 --in "items=$D/in?follow=true" --out "copies=$D/out" >/dev/null || broken "no pipeline"
within 40 has_lines 1 && "$R" cancel old >/dev/null || broken "no output"
echo '{"id":2}' >>in/a.jsonl
OUT=$D/out; [ -n "${CONTROL:-}" ] || { OUT=$D/moved; mv out moved; }
"$R" fork old bad --set by=0 --out "copies=$OUT" >said 2>&1 || broken "$(<said)"
started() { "$R" status bad --json | jq -e '.published >= 1' >/dev/null; }
within 30 started && "$R" cancel bad >/dev/null || broken "the first fork: $("$R" status bad)"
"$R" fork old good --out "copies=$OUT" >said 2>&1 || broken "refused: $(<said)"
within 25 has_lines 2 "$OUT" && right "the second fork publishes"
wrong "$("$R" status good --json | jq -c '[.state, .problem]')"
