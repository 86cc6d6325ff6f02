#!/usr/bin/env bash
# One call of a process emits 100,000 results, each of which points to one mutable table of 5,000 rates. The step behind it only reads them.
# No witness can cover the table, so the call starts again twice for each result. Right: it takes a few seconds, as it does with CONTROL=1, where the results have no table.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Prices.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Prices implements PipelineDefinition {
  public record Item(int id, Map<Integer, Integer> rates) {}
  public void define(Pipeline p) {
    Map<Integer, Integer> rates = new HashMap<>();
    for (int i = 0; i < 5000; i++) rates.put(i, 3 * i);
    p.read("in", Long.class).untimed().keyBy(count -> "key").process("items", Long.class, Item.class, (count, state, out) -> {
      for (int i = 0; i < count; i++) out.emit(new Item(i, rates));
    }).map(Integer.class, it -> it.rates().getOrDefault(it.id(), 0)).writeTo("out");
  }
}
J
build app Prices "${CONTROL:+s/Item(i, rates)/Item(i, Map.of())/}"; up 1 --memory 64m; mkdir in; echo 100000 >in/a.jsonl
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in in=in --out out=out >/dev/null || broken "submit"
within 12 has_lines 100000 && right "all were priced"
wrong "the one event has not ended after 12 s"
