#!/usr/bin/env bash
# Each record points straight to a map of 200,000 rates, which is in a static field that is not final, as one that is loaded late would be. Both branches of a fork only read it.
# It can't be told from a record's own map, so it is copied for every record, and the pipeline crawls. Right: 50,000 records take a few seconds.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Prices.java <<'EOF'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Prices implements PipelineDefinition {
  public record Order(int id) {}
  public record Item(int id, Map<Integer, Integer> rates) {}
  public void define(Pipeline p) {
    var items = p.read("in", Order.class).untimed().map(Item.class, it -> new Item(it.id(), Tables.RATES));
    items.map(Order.class, it -> new Order(it.rates().get(it.id()))).writeTo("out");
    items.map(Order.class, it -> new Order(it.id())).writeTo("ids");
  }
}
final class Tables {
  static Map<Integer, Integer> RATES = new HashMap<>();
  static { for (int i = 0; i < 200_000; i++) RATES.put(i, i * 3); }
}
EOF
build app Prices; up 1 --memory 64m; mkdir in; seq 50000 | sed 's/.*/{"id":&}/' > in/a.jsonl
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in in=in --out out=out --out ids=ids >/dev/null || broken "submit"
within 25 has_lines 50000 && right "all were priced"
wrong "$(cat out/* 2>/dev/null | wc -l) of 50000 records after 25 s"
