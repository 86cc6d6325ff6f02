#!/usr/bin/env bash
# An upgrade changes the key of large numbers, of which the captures have none.
# Right: it asks for --keep-state. With CONTROL=1 the captures have such a number.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
cat >Counts.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Counts implements PipelineDefinition {
  public void define(Pipeline p) {
    p.read("in", Long.class).untimed().keyBy(Long.class, n -> n % 1000)
        .process("count", Long.class, Long.class, (n, state, out) -> out.emit(state.set(state.orElse(0L) + 1))).writeTo("out");
  }
}
J
build first Counts; build second Counts 's/% 1000/% 100/'; up 1; printf '%s\n' 1 "$(pick 2 102)" | put in/a.jsonl
start first.jar --in 'in=in?follow=true' --out out=out
within 60 has_lines 2 || broken "no output"
run stop p
"$R" upgrade p second.jar >said 2>&1 && wrong "the upgrade was accepted"
grep -q keep-state said || broken "$(<said)"
right "it asks"
