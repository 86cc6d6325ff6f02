#!/usr/bin/env bash
# A followed file that was read and deleted, and is then copied back, must wait while it is shorter and starts like the old one
# (connectors.md, "Comes back shorter"; P32), also if it went while release 0.3.0 ran. CONTROL=1 lets this release do it all.
# Marks: release-0.3.0
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
NEW=$R
[ -n "${CONTROL:-}" ] || R=${REPRISE_030:-}
[ -x "$R" ] || broken "REPRISE_030 is not set"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Item(long id) {}
  public void define(Pipeline p) { p.read("items", Item.class).untimed().writeTo("copies"); }
}
J
build copy Copy
items() { seq "$1" "$2" | sed 's/.*/{"id":&}/'; }
mkdir in && items 1 100 >in/a.jsonl
up 1
"$R" submit copy.jar --name p --epoch 1s --parallelism 1 --in "items=$D/in?follow=true" --out "copies=$D/out" >/dev/null || broken "no pipeline"
within 40 has_lines 100 || broken "no output"
sleep 2 && rm in/a.jsonl && sleep 6
"$R" cluster down --dir c >/dev/null
R=$NEW
up 1
items 200 200 >in/b.jsonl
within 40 has_lines 101 || broken "it does not carry on"
items 1 60 >in/a.jsonl && { within 10 has_lines 102 || true; } # A slow copy.
items 61 101 >>in/a.jsonl
within 20 grep -qs '"id":101' -r out --include '*.jsonl' || broken "the new line is not read"
sleep 2
twice=$(cat out/* | sort | uniq -d | wc -l)
((twice == 0)) || wrong "$twice records were published twice"
right "each record was published once"
