#!/usr/bin/env bash
# A user's sink only logs "dry run: dropping epoch N". The nodes are restarted before its first output.
# It asks for the epoch's number and reads nothing, as a sink does that skips after a restore, so the pipeline stops publishing.
# Right: the pipeline's other output goes on, as in 0.3.0. With CONTROL=1 there is no restart.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Sales.java <<'J'
package com.example;
import dev.reprise.api.*;
import dev.reprise.api.connect.*;
public final class Sales implements PipelineDefinition, Connector {
  public record Sale(long id) {}
  public void define(Pipeline p) { var sales = p.read("in", Sale.class).untimed(); sales.writeTo("out"); sales.filter(it -> it.id() > 10).writeTo("alerts"); }
  public String scheme() { return "pager"; }
  public Sink sink(Address address) { return output -> System.err.println("dry run: dropping epoch " + output.epoch()); }
}
J
mkdir -p app/META-INF/services in; echo com.example.Sales >app/META-INF/services/dev.reprise.api.connect.Connector
build app Sales; sell() { seq "$1" "$2" | sed 's/.*/{"id":&}/' >>in/a.jsonl; }
up 1 --memory 128m; sell 1 10
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out --out alerts=pager://ops >said 2>&1 || broken "$(<said)"
within 40 has_lines 10 || broken "no output"
[ -n "${CONTROL:-}" ] || { "$R" cluster down --dir "$D/c" >/dev/null; up 1 --memory 128m; }
sell 11 20; within 60 has_lines 20 || broken "no output after the restart"
sell 21 30
within 20 has_lines 30 && right "the pipeline goes on"
wrong "the other output has stopped: $("$R" status p | grep problem)"
