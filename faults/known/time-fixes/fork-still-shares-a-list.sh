#!/usr/bin/env bash
# A flow forks, and one branch changes what it was given: a record's ArrayList, and a plain object's LongSummaryStatistics.
# Right: the other branch does not see it, since a function "gets copies of any that another function could see" (docs/types.md).
# CONTROL=1 leaves out the branches that change them.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Forks.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Forks implements PipelineDefinition {
  public record Order(String item) {}
  record Cart(List<String> items) {}
  static final class Stats { LongSummaryStatistics prices = new LongSummaryStatistics(); }
  public record Line(long items, long prices) {}
  public void define(Pipeline p) {
    boolean changes = p.parameter("changes").equals("true");
    Flow<Order> in = p.read("in", Order.class).untimed();
    Flow<Cart> carts = in.map(Cart.class, it -> new Cart(new ArrayList<>(List.of(it.item()))));
    Flow<Stats> stats = in.map(Stats.class, it -> new Stats());
    if (changes) carts.filter(it -> !it.items().add("gift")).map(Line.class, it -> new Line(0, 0)).writeTo("out");
    if (changes) stats.filter(it -> { it.prices.accept(1); return false; }).map(Line.class, it -> new Line(0, 0)).writeTo("out");
    carts.map(Line.class, it -> new Line(it.items().size(), 0)).writeTo("out");
    stats.map(Line.class, it -> new Line(1, it.prices.getCount())).writeTo("out");
  }
}
J
build forks Forks; up 1; mkdir in; echo '{"item":"a"}' > in/a.jsonl
timeout 60 "$R" submit forks.jar --name p --set changes=$([ -n "${CONTROL:-}" ] && echo false || echo true) --in in=in --out out=out --wait >/dev/null || broken "it did not finish"
want='{"items":1,"prices":0}'; got=$(sort -u out/*.jsonl | tr '\n' ' ')
[ "$got" = "$want " ] && right "expected $want from both, and got it"
wrong "expected $want from both; got $got"
