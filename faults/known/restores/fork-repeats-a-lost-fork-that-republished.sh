#!/usr/bin/env bash
# A fork with --republish tells no sink that it has taken over. If a restore loses it, the next fork repeats its output unnoticed.
# Right: a fork repeats output only with --republish of its own. CONTROL=1 leaves the restore out.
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
mkdir in; echo '{"id":1}' >in/a.jsonl
up 1 --memory 128m
"$R" submit copy.jar --name old --epoch 1s --parallelism 1 --in "items=$D/in?follow=true" --out "copies=$D/out" >/dev/null || broken "no pipeline"
within 40 has_lines 1 && "$R" cancel old >/dev/null || broken "no output"
"$R" cluster down --dir "$D/c" >/dev/null; cp -a c/store backup; up 1 --memory 128m
"$R" fork old new --republish >/dev/null || broken "no fork"
echo '{"id":2}' >>in/a.jsonl
within 40 has_lines 2 || broken "no output of the fork"
[ -n "${CONTROL:-}" ] || { "$R" cluster down --dir "$D/c" >/dev/null; mv c/store lost; cp -a backup c/store; up 1 --memory 128m; }
"$R" fork old newer >said 2>&1 || right "refused: $(<said)"
within 20 has_lines 3 || right "nothing is repeated: $("$R" status newer --json | jq -c "[.state, .problem]")"
wrong "out/ has $(cat out/* | xargs), with no --republish and no word from status: $("$R" status newer --json | jq -c '[.state, .problem]')"
