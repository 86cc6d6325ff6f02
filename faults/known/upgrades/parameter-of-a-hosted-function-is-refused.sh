#!/usr/bin/env bash
# An upgrade keeps the jar, and sets a parameter that a hosted function adds to an amount. The next key is copied from the input.
# It should pass, as on 0.7.0 and as the scenario `flink` of faults/promises expects. With CONTROL=1 it changes the epoch's length instead.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
cat >Fees.java <<'J'
package com.example;
import dev.reprise.api.*;
import dev.reprise.flink.*;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
public final class Fees implements PipelineDefinition {
  public record Sale(String shop, String town, long amount) {}
  public static class AddFee extends KeyedProcessFunction<String, Sale, Sale> {
    final long fee;
    AddFee(long fee) { this.fee = fee; }
    public void processElement(Sale s, Context c, Collector<Sale> out) { out.collect(new Sale(s.shop(), s.town(), s.amount() + fee)); }
  }
  public void define(Pipeline p) {
    var sale = FlinkType.of(Sale.class);
    new FlinkJob(p).from(p.read("in", Sale.class).untimed(), sale).keyBy(FlinkType.of(String.class), Sale::shop)
        .process("fees", sale, new AddFee(Long.parseLong(p.parameter("fee", "0")))).flow().keyBy(Sale::town)
        .process("towns", Long.class, Long.class, (s, sum, out) -> out.emit(sum.set(sum.orElse(0L) + s.amount()))).writeTo("out");
  }
}
J
build_hosted first Fees; start
for n in 1 2 3; do feed '{"shop":"a","town":"York","amount":5}'; done
[ -n "${CONTROL:-}" ] && change=(--epoch 1s) || change=(--set fee=1)
"$R" upgrade p "${change[@]}" >said 2>&1 && right "it passes"
grep -q -e --keep-state said || broken "$(<said)"
wrong "$(grep -v SLF4J said) (after $(grep -c SLF4J said) lines of SLF4J)"
