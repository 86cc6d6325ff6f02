#!/usr/bin/env bash
# Production reads CSV withoutHeader(), though the file has one, so it publishes the header and swaps the columns. The fix reads the header.
# Right: a replay of the source's task with that fix diverges, as `try` does, or says that it can't tell. It says "identical".
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public record Move(String from, String to) {}
  public void define(Pipeline p) { p.read("moves", Move.class, Format.csv()).untimed().writeTo("out"); }
}
JAVA
build fix Copy; build bug Copy 's/Format.csv()/&.withoutHeader()/'
mkdir in; printf 'to,from\nb,a\n' >in/a.csv; up 1
run() { "$R" "$@" >said 2>&1 || broken "$1: $(<said)"; }
run submit bug.jar --name p --parallelism 1 --in moves=in --out out=out --wait
id=$("$R" find p --field from=b --json 2>/dev/null | jq -r .id); run fetch p --output "$id" -o it.bundle
"$R" try p --code fix.jar --from-epoch 1 >/dev/null 2>&1; (($? == 1)) || broken "try does not diverge"
"$R" replay it.bundle --code fix.jar; code=$?
((code == 1 || code == 3)) && right "the replay exits with $code"
((code == 0)) || broken "the replay exits with $code"
wrong "the fix swaps the line's columns, and its replay is identical"
