#!/usr/bin/env bash
# One call of a process emits 100,000 results, each with a reader of its own. The step behind it only reads them.
# No witness can read a reader, so the call starts again twice for each result. Right: it takes a few seconds, as it does with CONTROL=1, where each has a StringBuilder.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Prices.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Prices implements PipelineDefinition {
  public record Item(int id, Object day) {}
  public void define(Pipeline p) {
    p.read("in", Long.class).untimed().keyBy(count -> "key").process("items", Long.class, Item.class, (count, state, out) -> {
      for (int i = 0; i < count; i++) out.emit(new Item(i, new java.io.StringReader("")));
    }).map(Integer.class, it -> it.id()).writeTo("out");
  }
}
J
build app Prices "${CONTROL:+s/java.io.StringReader/StringBuilder/}"; up 1 --memory 64m; mkdir in; echo 100000 >in/a.jsonl
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in in=in --out out=out >/dev/null || broken "submit"
within 12 has_lines 100000 && right "all were priced"
wrong "the one event has not ended after 12 s"
