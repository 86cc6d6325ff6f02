#!/usr/bin/env bash
# A process emits a new invoice: two new lists of 600 lines each, a new list of fees, and a lambda that counts the fees. The state holds no part of it. A map adds a fee and calls the lambda.
# Right (types.md: a result "tied together by ... a lambda ... is copied only if the state holds a part of it"): it counts 2. LINES_EACH=3 leaves the trigger out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Invoices.java <<EOF
package com.example;
import dev.reprise.api.*;
import java.util.*;
import java.util.function.LongSupplier;
public final class Invoices implements PipelineDefinition {
  public record Id(int id) {}
  static final class Line { long cents = 100; }
  static final class Account { List<Line> open = new ArrayList<>(); }
  record Invoice(List<Line> debits, List<Line> credits, List<Integer> fees, LongSupplier count) {}
  static List<Line> lines() { var all = new ArrayList<Line>(); while (all.size() < ${LINES_EACH:-600}) all.add(new Line()); return all; }
  public void define(Pipeline p) {
    p.read("in", Id.class).untimed().keyBy(it -> "k" + it.id())
        .process("invoices", Account.class, Invoice.class, (it, state, out) -> {
          state.set(state.orElse(new Account())).open.add(new Line());
          var fees = new ArrayList<>(List.of(it.id()));
          out.emit(new Invoice(lines(), lines(), fees, () -> fees.size()));
        })
        .map(Long.class, it -> { it.fees().add(9); return it.count().getAsLong(); }).writeTo("out");
  }
}
EOF
build app Invoices; up 1 --memory 64m; mkdir in; echo '{"id":1}' > in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 && has_lines 1 || broken "$(<said)"
[ "$(cat out/*)" = 2 ] && right "it counts 2"
wrong "it counts $(cat out/*), not 2"
