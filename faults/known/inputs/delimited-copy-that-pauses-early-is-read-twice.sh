#!/usr/bin/env bash
# A followed file of length-delimited records was read and deleted, and is copied back. The copy pauses within its first 4 KB, and is taken for a new file.
# Right (connectors.md: "If it is the old one's start ... it waits"): nothing is output twice. With CONTROL=1 the copy pauses after 9,000 bytes.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Copy.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Copy implements PipelineDefinition {
  public void define(Pipeline p) { p.read("in", byte[].class, Format.bytes()).untimed().writeTo("out"); }
}
J
build app Copy; mkdir in; up 1 --memory 64m
printf '\5%s' $(seq 10000 12999) >original; cp original in/a.bin
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >said 2>&1 || broken "$(<said)"
within 60 has_lines 3000 || broken "no output"; sleep 1; rm in/a.bin; sleep 4
at=$([ -n "${CONTROL:-}" ] && echo 9000 || echo 100)
head -c "$at" original >in/a.bin; within 15 has_lines 3001; tail -c "+$((at + 1))" original >>in/a.bin
within 8 has_lines 3001 || right "each record was output once"
sleep 2; wrong "$(cat out/* | wc -l) lines for 3000 records"
