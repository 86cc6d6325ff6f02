#!/usr/bin/env bash
# A process emits an offer with a new basket, and then sets that basket as its state. The basket caches its dearest item in a transient field, as docs/types.md advises.
# A map behind it gives a discount on the basket that it is given. Right: the state keeps the full price. SET_FIRST=1 sets before it emits, and passes.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Baskets.java <<EOF
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Baskets implements PipelineDefinition {
  public record Add(String user, long cents) {}
  static final class Item { long cents; }
  static final class Basket { List<Item> items = new ArrayList<>(); transient Item dearest; }
  record Offer(Basket basket, java.util.function.LongUnaryOperator discount) {}
  public void define(Pipeline p) {
    p.read("in", Add.class).untimed().keyBy(Add::user)
        .process("baskets", Basket.class, Offer.class, (add, state, out) -> {
          var basket = state.orElse(new Basket());
          var item = new Item();
          item.cents = add.cents();
          basket.items.add(item);
          basket.dearest = Collections.max(basket.items, Comparator.comparingLong(it -> it.cents));
          ${SET_FIRST:+state.set(basket);}
          out.emit(new Offer(basket, cents -> cents / 2));
          state.set(basket);
        })
        .map(Long.class, offer -> offer.basket().items.stream().mapToLong(it -> it.cents = offer.discount().applyAsLong(it.cents)).sum()).writeTo("out");
  }
}
EOF
build app Baskets; up 1 --memory 64m; mkdir in; printf '{"user":"u","cents":%s}\n' 100 200 > in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 && has_lines 2 || broken "$(<said)"
[ "$(cat out/* | xargs)" = "50 150" ] && right "the totals are 50 and 150"
wrong "the totals are $(cat out/* | xargs), and the state is $("$R" state get p u 2>/dev/null)"
