#!/usr/bin/env bash
# An upgrade makes a step put each card in upper case. The step comes before `.operator("clean")`, and the keyBy after it. Every captured record
# gets another key, so the upgrade must be refused. It is accepted, and the totals start again. CONTROL=1 leaves `.operator("clean")` out.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Spend.java <<'J'
package com.example;
import dev.reprise.api.*;
public class Spend implements PipelineDefinition {
  public record Payment(String card, long cents) {}
  public record Total(String card, long cents) {}
  public void define(Pipeline p) {
    p.read("in", Payment.class).untimed()
        .map(Payment.class, it -> new Payment(it.card().trim(), it.cents()))
        .operator("clean")
        .keyBy(Payment::card)
        .process("total", Long.class, Total.class, (it, s, out) -> out.emit(new Total(it.card(), s.set(s.orElse(0L) + it.cents()))))
        .writeTo("out");
  }
}
J
cut=${CONTROL:+/\.operator/d}
build old Spend "$cut"; build new Spend "s/trim()/toUpperCase(java.util.Locale.ROOT)/; $cut"
mkdir in; pay() { echo '{"card":"ab","cents":100}' >>in/a.jsonl; }; pay; pay; up 1 --memory 128m
"$R" submit old.jar --name p --in 'in=in?follow=true' --out out=out --epoch 1s --parallelism 1 >/dev/null || broken "no submit"
within 60 has_lines 2 && "$R" stop p >/dev/null || broken "no output"
"$R" upgrade p new.jar >up.log 2>&1
case $? in 0) ;; 2) right "refused: $(head -1 up.log)" ;; *) broken "$(cat up.log)" ;; esac
"$R" resume p >/dev/null; pay; within 60 has_lines 3 || broken "no third line"
wrong "the upgrade was accepted with no word, and the third payment of 100 gives $(cat out/* | tail -1)"
