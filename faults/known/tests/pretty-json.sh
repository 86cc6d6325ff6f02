#!/usr/bin/env bash
# An input file has one JSON object, printed on three lines. The message blames a missing field name, and advises setting "{" aside.
# Right: the record is read, or the message says that each value needs one line.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Ids.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Ids implements PipelineDefinition {
  public record Id(long id) {}
  public void define(Pipeline p) { p.read("in", Id.class).untimed().writeTo("out"); }
}
JAVA
build app Ids; mkdir in; printf '{\n  "id": 1\n}\n' >in/a.jsonl; up 1
timeout 60 "$R" submit app.jar --name p --parallelism 1 --wait --in in=in --out out=out >said 2>&1 && has_lines 1 && right "it is read"
grep -qiE 'pretty|one line|JSON Lines|a line of its own|value a line' said && right "$(<said)"
wrong "expected a message about lines; got $(<said)"
