#!/usr/bin/env bash
# An order keeps its items in a list, and shows them through a read-only view of that list. Two branches of a fork each add a fee to it.
# The second branch gets a copy, whose view no longer shows its list. HOW=state has a process in place of the fork, which is right.
# Right: each total is 105, as in plain Java. With CONTROL=1 the view is made each time that it is asked for.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
VIEW=view; [ -z "${CONTROL:-}" ] || VIEW='Collections.unmodifiableList(items)'
cat >Orders.java <<J
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Orders implements PipelineDefinition {
  static final class Order {
    private final List<Long> items = new ArrayList<>();
    private final List<Long> view = Collections.unmodifiableList(items);
    Order add(long price) { items.add(price); return this; }
    List<Long> items() { return $VIEW; }
  }
  static final class History { List<Long> prices = new ArrayList<>(); }
  static long withFee(Order order) { return order.add(5).items().stream().mapToLong(it -> it).sum(); }
  public void define(Pipeline p) {
    var prices = p.read("in", Long.class).untimed();
    if (p.parameter("how").equals("fork")) {
      var orders = prices.map(Order.class, price -> new Order().add(price));
      orders.map(Long.class, Orders::withFee).writeTo("out");
      orders.map(Long.class, Orders::withFee).writeTo("out");
    } else {
      prices.keyBy(price -> "customer").process("order", History.class, Order.class, (price, state, out) -> {
        state.set(state.orElse(new History())).prices.add(price);
        out.emit(new Order().add(price));
      }).map(Long.class, Orders::withFee).writeTo("out");
    }
  }
}
J
build app Orders; mkdir in; printf '100\n100\n' >in/a.jsonl; up 1 --memory 64m
"$R" submit app.jar --name p --parallelism 1 --set "how=${HOW:-fork}" --in in=in --out out=out --wait >said 2>&1 && has_lines 2 || broken "$(<said)"
grep -qvx 105 out/* && wrong "the totals are" $(cat out/*)
right "the totals are" $(cat out/*)
