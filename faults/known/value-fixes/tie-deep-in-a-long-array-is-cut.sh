#!/usr/bin/env bash
# A process emits a new quote: a new list of stops, and an array of 1,500 fees as lambdas, of which only the last counts the stops. The state holds no part of it.
# A map adds a stop and sums the fees. Right (types.md: a result "tied together by ... a lambda ... is copied only if the state holds a part of it"): 2 * 100. FEES=3 leaves the trigger out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Quotes.java <<EOF
package com.example;
import dev.reprise.api.*;
import java.util.*;
import java.util.function.LongSupplier;
public final class Quotes implements PipelineDefinition {
  public record Id(int id) {}
  static final class Seen { List<Integer> all = new ArrayList<>(); }
  record Quote(List<Integer> stops, LongSupplier[] fees) {}
  public void define(Pipeline p) {
    p.read("in", Id.class).untimed().keyBy(it -> "k" + it.id())
        .process("quotes", Seen.class, Quote.class, (it, state, out) -> {
          state.set(state.orElse(new Seen())).all.add(it.id());
          var stops = new ArrayList<>(List.of(it.id()));
          var fees = new LongSupplier[${FEES:-1500}];
          Arrays.fill(fees, (LongSupplier) () -> 0);
          fees[fees.length - 1] = () -> stops.size() * 100;
          out.emit(new Quote(stops, fees));
        })
        .map(Long.class, it -> { it.stops().add(9); return Arrays.stream(it.fees()).mapToLong(LongSupplier::getAsLong).sum(); }).writeTo("out");
  }
}
EOF
build app Quotes; up 1 --memory 64m; mkdir in; echo '{"id":1}' > in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 && has_lines 1 || broken "$(<said)"
[ "$(cat out/*)" = 200 ] && right "the total is 200"
wrong "the total is $(cat out/*), not 200"
