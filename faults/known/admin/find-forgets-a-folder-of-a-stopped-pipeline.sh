#!/usr/bin/env bash
# A gap's output is found for as long as it is in JSON files in the folder where it was published (tracing.md). Here a stopped pipeline's
# waiting epochs are redirected to a folder, and it is given yet another before it runs again. CONTROL=1 resumes it in between.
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
mv out gone && echo '{"id":2}' >>in/a.jsonl
within 20 "$R" find p --field id=2 >/dev/null 2>&1 || broken "the line is not committed"
"$R" stop p >/dev/null 2>&1
"$R" upgrade p --out "copies=$D/rescued" --redirect copies >/dev/null || broken "no redirect"
within 40 has_lines 1 rescued || broken "nothing is rescued"
[ -z "${CONTROL:-}" ] || { "$R" resume p >/dev/null && sleep 3; } || broken "no resume"
"$R" upgrade p --out "copies=$D/new" >/dev/null || broken "no upgrade"
[ -n "${CONTROL:-}" ] || "$R" resume p >/dev/null || broken "no resume"
swept() { [ -z "$(find c/store/pipelines/p/data -name 'OUTPUT*' 2>/dev/null)" ]; }
within 40 swept || broken "the staged output stays"
"$R" find p --field id=2 || wrong "find exits with $? for a line that is still in rescued/, where it was published"
right "the line is still found"
