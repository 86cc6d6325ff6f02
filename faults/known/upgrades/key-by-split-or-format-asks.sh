#!/usr/bin/env bash
# A fix to another field in a map makes `upgrade` ask for --keep-state, if the key is an input's field that is split or formatted.
# CONTROL=1 computes the keys with substring and +.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Sales.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Sales implements PipelineDefinition {
  public record Sale(String till, long amount) {}
  public void define(Pipeline pipeline) {
    var sales = pipeline.read("in", Sale.class).untimed();
    sales.map(Sale.class, it -> new Sale(it.till().split("-")[0], it.amount() * 10)).keyBy(Sale::till)
        .process("shops", Long.class, Long.class, (it, state, out) -> out.emit(state.set(state.orElse(0L) + it.amount()))).writeTo("out");
    sales.map(Sale.class, it -> new Sale(it.till(), it.amount() * 10)).keyBy(it -> "till/%s".formatted(it.till()))
        .process("tills", Long.class, Long.class, (it, state, out) -> out.emit(state.set(state.orElse(0L) + it.amount()))).writeTo("tills");
  }
}
JAVA
[ -z "${CONTROL:-}" ] || sed -i 's/split("-")\[0\]/substring(0, 4)/; s|"till/%s".formatted(it.till())|"till/" + it.till()|' Sales.java
build old Sales; build new Sales 's/\* 10/* 100/'
mkdir in && echo '{"till":"york-1","amount":5}' >in/a.jsonl
up 1
"$R" submit old.jar --name p --parallelism 1 --epoch 1s --in 'in=in?follow=true' --out out=out --out tills=tills >/dev/null && within 30 has_lines 1 || broken "no output"
"$R" stop p >/dev/null || broken "no stop"
said=$("$R" upgrade p new.jar 2>&1) && right "the upgrade asks nothing"
[[ $said == *--keep-state* ]] && wrong "$said" || broken "$said"
