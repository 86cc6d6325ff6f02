#!/usr/bin/env bash
# A Kafka input with auto.offset.reset=earliest has once skipped deleted records. Later the followed folder of another input goes away.
# Right: status names that folder. With CONTROL=1 nothing was skipped.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"; . "$HERE/kcommon.sh"
cat >Two.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Two implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("events", String.class, Format.text()).untimed().writeTo("out", Format.text());
    p.read("files", String.class, Format.text()).untimed().writeTo("more", Format.text());
  }
}
J
build two Two; up 1 --memory 128m; k make t; k send t 1; echo a | put in/a
start two.jar --in "events=kafka://$kafka/t?auto.offset.reset=earliest" --in 'files=in?follow=true' --out out=out --out more=more
within 40 has_lines 1 && within 20 has_lines 1 more || broken "no output"
run stop p; k send t 2 3; if triggered; then k trim t 2; fi; run resume p
within 40 has_lines "$(pick 2 3)" || broken "it does not go on"
mv in away
named() { "$R" status p | grep -E '^  problem' | grep -qE "files|$D/in"; }
within 45 named && right "$(problem)"
wrong "status does not name the folder, and says only: $("$R" status p | grep -E '^  (problem|operator)')"
