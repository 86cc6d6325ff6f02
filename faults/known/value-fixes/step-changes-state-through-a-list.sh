#!/usr/bin/env bash
# A process keeps a record with a List as its state, and emits that record. A map behind it removes entries from the list that it is given.
# Right: "A function may change the objects that it is given, and their arrays and collections, with no effect on ... state" (docs/types.md), so the state keeps all items.
# The result is only kept apart from state if a decoded state could change, but this list is the code's own. CONTROL=1 has the map work on a copy.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Baskets.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Baskets implements PipelineDefinition {
  public record Add(String user, String item) {}
  public record Basket(List<String> items) {}
  public void define(Pipeline p) {
    boolean control = p.parameter("control").equals("1");
    p.read("in", Add.class).untimed().keyBy(Add::user)
        .process("baskets", Basket.class, Basket.class, (add, state, out) -> {
          var items = new ArrayList<>(state.orElse(new Basket(List.of())).items());
          items.add(add.item());
          out.emit(state.set(new Basket(items)));
        })
        .map(Basket.class, basket -> {
          Basket shown = control ? new Basket(new ArrayList<>(basket.items())) : basket;
          shown.items().removeIf(item -> item.startsWith("gift"));
          return shown;
        })
        .writeTo("out");
  }
}
JAVA
build app Baskets; mkdir in; up 1
printf '{"user":"u","item":"%s"}\n' tea gift-card milk >in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --set "control=${CONTROL:-0}" --in in=in --out out=out --wait >said 2>&1 || broken "$(<said)"
state=$("$R" state get p u --operator baskets --json) && grep -q milk <<<"$state" || broken "no state: $state"
grep -q gift-card <<<"$state" && right "the state has all three items"
wrong "the map has taken gift-card out of the state: $state"
