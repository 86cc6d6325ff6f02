#!/usr/bin/env bash
# A process emits a new quote: a captured array of 5,000 depots, a new list of stops, and a lambda that counts the stops. The state holds no part of it. A map adds a stop and calls the lambda.
# Right (types.md: a result "tied together by ... a lambda ... is copied only if the state holds a part of it"): it counts 2. DEPOTS=3 leaves the trigger out.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Quotes.java <<EOF
package com.example;
import dev.reprise.api.*;
import java.util.*;
import java.util.function.LongSupplier;
public final class Quotes implements PipelineDefinition {
  public record Id(int id) {}
  static final class Seen { List<Integer> all = new ArrayList<>(); }
  static final class Depot { long cents = 100; }
  record Quote(Depot[] depots, List<Integer> stops, LongSupplier count) {}
  public void define(Pipeline p) {
    var depots = new Depot[${DEPOTS:-5000}];
    Arrays.setAll(depots, _ -> new Depot());
    p.read("in", Id.class).untimed().keyBy(it -> "k" + it.id())
        .process("quotes", Seen.class, Quote.class, (it, state, out) -> {
          state.set(state.orElse(new Seen())).all.add(it.id());
          var stops = new ArrayList<>(List.of(it.id()));
          out.emit(new Quote(depots, stops, () -> stops.size()));
        })
        .map(Long.class, it -> { it.stops().add(9); return it.count().getAsLong(); }).writeTo("out");
  }
}
EOF
build app Quotes; up 1 --memory 64m; mkdir in; seq "${RECORDS:-1}" | sed 's/.*/{"id":&}/' > in/a.jsonl; start=$SECONDS
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 && has_lines 1 || broken "$(<said)"
[ "$(sort -u out/*)" = 2 ] && right "it counts 2, in $((SECONDS - start)) s"
wrong "it counts $(sort -u out/*), not 2, in $((SECONDS - start)) s"
