#!/usr/bin/env bash
# A gap's output is found for as long as it is in JSON files in the folder where it was published (tracing.md; P91),
# also after later epochs have been redirected. CONTROL=1 gives the new --out without --redirect.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Item(long id) {}
  public void define(Pipeline p) { p.read("items", Item.class).untimed().writeTo("copies"); }
}
J
build copy Copy
mkdir in && echo '{"id":1}' >in/a.jsonl
up 1
"$R" submit copy.jar --name p --epoch 1s --parallelism 1 --capture none --in "items=$D/in?follow=true" --out "copies=$D/out" >/dev/null || broken "no pipeline"
within 40 has_lines 1 || broken "no output"
swept() { [ -z "$(find c/store/pipelines/p/data -name 'OUTPUT*' 2>/dev/null)" ]; }
within 40 swept || broken "the staged output stays"
sleep 4
"$R" find p --field id=1 >/dev/null 2>&1 || broken "the line is not found at first"
[ -n "${CONTROL:-}" ] || redirect=(--redirect copies)
"$R" upgrade p --out "copies=$D/new" "${redirect[@]}" >/dev/null || broken "no upgrade"
has_lines 1 || broken "the line has gone"
"$R" find p --field id=1 || wrong "find exits with $? for a line that is still in out/, where it was published"
right "the line is still found"
