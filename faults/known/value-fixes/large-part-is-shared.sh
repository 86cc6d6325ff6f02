#!/usr/bin/env bash
# A record holds a basket of its own with 2,000 items. One branch of a fork empties the basket, and the other counts its items.
# An inner object of over 1,000 values is taken for a catalogue and not copied, so the second branch counts none. Right: it counts 2,000.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Baskets.java <<'EOF'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Baskets implements PipelineDefinition {
  public record Order(int items) {}
  public static final class Basket { final List<String> items = new ArrayList<>(); }
  public record Packed(Basket basket) {}
  public void define(Pipeline p) {
    var packed = p.read("in", Order.class).untimed().map(Packed.class, order -> {
      var basket = new Basket();
      basket.items.addAll(Collections.nCopies(order.items(), "pen"));
      return new Packed(basket);
    });
    packed.map(Order.class, it -> { it.basket().items.clear(); return new Order(0); }).writeTo("emptied");
    packed.map(Order.class, it -> new Order(it.basket().items.size())).writeTo("out");
  }
}
EOF
build app Baskets; up 1 --memory 256m; mkdir in
printf '{"items":%s}\n' 3 2000 > in/a.jsonl
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in in=in --out out=out --out emptied=emptied >/dev/null || broken "submit"
within 60 has_lines 2 || broken "no output"
grep -q '"items":3' out/* || broken "even a small basket was shared"
grep -q '"items":2000' out/* && right "each branch had its own basket"
wrong "expected 2000 items; got $(cat out/* | tail -1)"
