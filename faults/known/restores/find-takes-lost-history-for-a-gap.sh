#!/usr/bin/env bash
# After a restore, an output stops and is redirected, as storage.md says. The old folder keeps the lost history's files, whose names the new epochs use again.
# find rightly gives the new folder's lines. A later upgrade renames the output, in the same new folder. find then reads the lost history's files in their place.
# Right: find never says "no" for a published line, nor gives its id to another. With CONTROL=1 the upgrade keeps the output's name.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
down() { "$R" cluster down --dir "$D/c" >/dev/null || broken "cluster down"; }
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Item(long id) {}
  public record Stamped(long id, long at) {}
  public void define(Pipeline p) { p.read("items", Item.class).untimed().map(Stamped.class, it -> new Stamped(it.id(), System.currentTimeMillis())).writeTo(p.parameter("name", "copies")); }
}
J
build copy Copy
problem() { "$R" status p --json | jq -r '.problem // empty'; }
swept() { [ -z "$(find c/store/pipelines/p/data -name 'OUTPUT*' 2>/dev/null)" ]; }
mkdir in && echo '{"id":1}' >in/a.jsonl
up 1 --memory 128m
"$R" submit copy.jar --name p --epoch 1s --parallelism 1 --capture none --in "items=$D/in?follow=true" --out "copies=$D/out" >said 2>&1 || broken "$(<said)"
within 40 has_lines 1 || broken "no output"
sleep 2; down; cp -a c/store backup
echo '{"id":2}' >>in/a.jsonl; up 1 --memory 128m; within 40 has_lines 2 || broken "no output after the backup"
down; rm -rf c/store; cp -a backup c/store; up 1 --memory 128m
stopped() { problem | grep -q redirect; }
within 60 stopped || broken "the restore was not noticed"
"$R" upgrade p --out "copies=$D/rescued" --redirect copies >said 2>&1 || broken "$(<said)"
within 40 has_lines 1 rescued && within 40 swept || broken "nothing is rescued"; sleep 4
grep -H . out/* rescued/*
line=$(cat rescued/*); at=$(jq .at <<<"$line")
"$R" find p --field id=2 | grep -F "$line" || broken "the line is not found at first"
name=$([ -n "${CONTROL:-}" ] && echo copies || echo stamped)
"$R" upgrade p --set "name=$name" --out "$name=$D/rescued" >said 2>&1 || broken "$(<said)"
sleep 3
"$R" find p --field "at=$at"; echo "exit $?"
"$R" find p --field id=2 | tee found
grep -qF "$line" found && right "the line is still found"
wrong "find gives the lost history's line under the id of $line"
