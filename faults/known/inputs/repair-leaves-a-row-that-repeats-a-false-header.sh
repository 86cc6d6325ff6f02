#!/usr/bin/env bash
# A CSV file has no header, but production reads it with one. So its first row is lost, and a later equal row is a dead letter. The fix is withoutHeader().
# Right: the corrections add both rows, as a run of the fix publishes both, or `try` says that it can't tell. They add one. CONTROL=1 has no equal row.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Move(String from, String to) {}
  public void define(Pipeline p) { p.read("moves", Move.class, Format.csv()).deadLettersTo("bad").untimed().writeTo("out"); }
}
JAVA
build bug Copy; build fix Copy 's/Format.csv()/&.withoutHeader()/'
mkdir in; printf 'from,to\nc,d\n' >in/a.csv; ((${CONTROL:-0})) || echo from,to >>in/a.csv; up 1
run() { "$R" "$@" >said 2>&1 || broken "$1: $(<said)"; }
run submit bug.jar --name p --parallelism 1 --in moves=in --out out=out --out bad=bad --wait
run submit fix.jar --name q --parallelism 1 --in moves=in --out out=real --out bad=none --wait
"$R" try p --code fix.jar --from-epoch 1 --corrections try.jsonl; (($? == 3)) && right "try can't tell"
is=$(($(cat out/* | wc -l) + $(jq -s '[.[] | select(.output == "out") | if .action == "add" then 1 else -1 end] | add' try.jsonl)))
((is == $(cat real/* | wc -l))) && right "the corrected output has $is lines"
wrong "the corrected output has $is lines, and the fix's own has $(cat real/* | wc -l)"
