#!/bin/bash
# A field's type is `sealed class Payment permits Card`. The pipeline is accepted, and fails for ever at the first Card, with the advice to declare a sealed type.
# CONTROL=1 makes Payment abstract.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
cat >Pay.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Pay implements PipelineDefinition {
  public static sealed class Payment permits Card { long cents = 5; }
  public static final class Card extends Payment { String brand = "visa"; }
  public record In(long id) {}
  public record Order(long id, Payment payment) {}
  public void define(Pipeline p) { p.read("in", In.class).untimed().map(Order.class, it -> new Order(it.id(), new Card())).writeTo("out"); }
}
J
build pay Pay "${CONTROL:+s/static sealed/static abstract sealed/}"; mkdir in; echo '{"id":1}' >in/a.jsonl; up 1
"$R" submit pay.jar --name pay --in in=in --out out=out >said 2>&1 || { grep -q Payment said && right "refused: $(<said)"; broken "$(<said)"; }
within 40 ended pay || broken "it neither ends nor fails"
grep -qs visa out/* && right "$(cat out/*)"
wrong "$(problem pay)"
