#!/usr/bin/env bash
# A process emits a new quote: a captured table of 600 rates, a new list of stops, and two fees as lambdas, of which the second counts the stops. The state holds no part of it.
# A map adds a stop and sums the fees. Right (types.md: a result "tied together by ... a lambda ... is copied only if the state holds a part of it"): 5 + 2 * 100. RATES=3 leaves the trigger out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Quotes.java <<EOF
package com.example;
import dev.reprise.api.*;
import java.util.*;
import java.util.function.LongSupplier;
public final class Quotes implements PipelineDefinition {
  public record Id(int id) {}
  static final class Seen { List<Integer> all = new ArrayList<>(); }
  record Quote(Map<String, Long> rates, List<Integer> stops, LongSupplier[] fees) {}
  public void define(Pipeline p) {
    var rates = new HashMap<String, Long>();
    for (int i = 0; i < ${RATES:-600}; i++) rates.put("depot-" + i, 100L);
    p.read("in", Id.class).untimed().keyBy(it -> "k" + it.id())
        .process("quotes", Seen.class, Quote.class, (it, state, out) -> {
          state.set(state.orElse(new Seen())).all.add(it.id());
          var stops = new ArrayList<>(List.of(it.id()));
          out.emit(new Quote(rates, stops, new LongSupplier[] {() -> 5, () -> stops.size() * 100}));
        })
        .map(Long.class, it -> { it.stops().add(9); return Arrays.stream(it.fees()).mapToLong(LongSupplier::getAsLong).sum(); }).writeTo("out");
  }
}
EOF
build app Quotes; up 1 --memory 64m; mkdir in; echo '{"id":1}' > in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 && has_lines 1 || broken "$(<said)"
[ "$(cat out/*)" = 205 ] && right "the total is 205"
wrong "the total is $(cat out/*), not 205"
