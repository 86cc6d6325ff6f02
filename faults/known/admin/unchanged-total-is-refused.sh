#!/usr/bin/env bash
# Three upgrades that leave the meaning of a StateField.total alone. float: its field widens to a double, with equal values.
# item: the function adds other items, whose field has another name. uuid: the function draws one more id, and the aggregate is as it was.
# Right: each is accepted. CONTROL=1 changes only a string.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >W.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Function;
public final class W implements PipelineDefinition {
  public record Scan(String parcel, long ts, long grams) {}
  public record Heaviest(float kilos) {}
  public record Item(long gross) {}
  public record Batch(String id, long scans) {}
  static <T, A> void keep(Pipeline p, Aggregate<T, A> aggregate, Function<Scan, T> item) {
    var total = StateField.total("total", aggregate);
    p.read("scans", Scan.class).eventTime(Scan::ts, Duration.ZERO).keyBy(Scan::parcel).keeping(total)
        .process("weigh", Long.class, String.class, (scan, state, out) -> {
          out.emit("v1");
          state.get(total).add(item.apply(scan));
        }).writeTo("totals");
  }
  public void define(Pipeline p) {
    switch (p.parameter("case")) {
      case "float" -> keep(p, new Aggregate<Scan, Heaviest>(Heaviest.class, s -> new Heaviest(s.grams() / 1000f), (a, b) -> new Heaviest(Math.max(a.kilos(), b.kilos()))), s -> s);
      case "item" -> keep(p, Aggregate.<Item>sum(Item::gross), s -> new Item(s.grams()));
      default -> keep(p, new Aggregate<Scan, Batch>(Batch.class, s -> new Batch(UUID.randomUUID().toString(), 1), (a, b) -> new Batch(a.id(), a.scans() + b.scans())), s -> s);
    }
  }
}
J
build v1 W
if [ -n "${CONTROL:-}" ]; then for c in float item uuid; do build $c W 's/"v1"/"v2"/'; done; else
  build float W 's/float kilos/double kilos/'
  build item W 's/gross/net/g; s/Item(s.grams())/Item(s.grams() - 20)/'
  build uuid W 's/"v1"/UUID.randomUUID().toString()/'
fi
mkdir in; printf '{"parcel":"a","ts":176722560000%d,"grams":%d}\n' 1 300 2 700 >in/a.jsonl
up 1
listed() { "$R" captures $1 --json | jq -se 'any(.status == "listed" and .events > 0)' >/dev/null; }
for c in float item uuid; do
  "$R" submit v1.jar --name $c --set case=$c --epoch 1s --parallelism 1 --in "scans=$D/in?follow=true" --out "totals=$D/out-$c" >said 2>&1 || broken "$(<said)"
done
for c in float item uuid; do
  within 40 listed $c || broken "no capture"
  "$R" upgrade $c $c.jar >said 2>&1 || { grep -q keep-state said || broken "$(<said)"; echo "$c: $(<said)"; REFUSED+=" $c"; }
done
[ -z "${REFUSED:-}" ] || wrong "refused:$REFUSED"
right "all three are accepted"
