#!/usr/bin/env bash
# A pipeline that 0.2.0 accepted has a field marked @JsonIgnore. This release refuses such code, but runs it on after the nodes are upgraded,
# and publishes the field. It only names the annotation in `status`.
# Right: the field is left out, or the pipeline stops.
# Needs Maven, and OLD_REPRISE set to the command of a checkout of 2a39dcf.
# Marks: release-0.2.0
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
[ -x "${OLD_REPRISE:-}" ] || broken "set OLD_REPRISE to the command of release 0.2.0"
cat > Lockers.java <<'EOF'
package com.example;
import dev.reprise.api.*;
import com.fasterxml.jackson.annotation.JsonIgnore;
public final class Lockers implements PipelineDefinition {
  public record Hire(long locker) {}
  public record Hired(long locker, @JsonIgnore String combination) {}
  public void define(Pipeline p) {
    p.read("hires", Hire.class).untimed().map(Hired.class, hire -> new Hired(hire.locker(), "left-right-left")).writeTo("out");
  }
}
EOF
mvn -B -q org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy -Dartifact=com.fasterxml.jackson.core:jackson-annotations:2.18.2 -DoutputDirectory=libs > mvn.log 2>&1 ||
  broken "Maven has no jackson-annotations"
mkdir app in; (cd app && "$JDK/bin/jar" xf ../libs/*.jar && rm -rf META-INF module-info.class); build app Lockers
echo '{"locker":1}' > in/a.jsonl
R=$OLD_REPRISE up 1 --memory 256m
"$OLD_REPRISE" submit app.jar --name p --epoch 1s --parallelism 1 --in 'hires=in?follow=true' --out out=out >/dev/null || broken "submit"
within 60 has_lines 1 && "$OLD_REPRISE" cluster down --dir "$D/c" >/dev/null || broken "no output from 0.2.0"
up 1 --memory 256m; echo '{"locker":2}' >> in/a.jsonl; within 30 has_lines 2
got=$(grep -h '"locker":2' out/*) || right "it stopped"
[[ $got != *left-right-left* ]] && right "the field is left out"
wrong "expected the field to be left out; got $got"
