#!/usr/bin/env bash
# The hash of keys has no seed, and is the same for all UUIDs that share 8 particular bytes. Ids like that in the input cost
# quadratic time in one task, so a few megabytes of input stall the pipeline.
# Right: about the time that as many ordinary ids take.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Counts.java <<'EOF'
package com.example;
import dev.reprise.api.*;
import java.util.UUID;
public final class Counts implements PipelineDefinition {
  public record Visit(UUID device) {}
  public void define(Pipeline p) {
    p.read("visits", Visit.class).untimed().keyBy(UUID.class, Visit::device)
        .process("count", Long.class, Long.class, (visit, state, out) -> out.emit(state.set(state.orElse(0L) + 1))).writeTo("out");
  }
}
EOF
build app Counts; up 1 --memory 256m; N=${N:-200000}
run() { # NAME FIRST_FOUR_BYTES
  mkdir in-$1; python3 -c "
for i in range($N): print('{\"device\":\"$2-0000-4000-db28-b4a0%08x\"}' % i)" > in-$1/a.jsonl
  SECONDS=0; timeout 75 "$R" submit app.jar --name $1 --parallelism 2 --wait --in visits=in-$1 --out out=$1 > said 2>&1
}
run ordinary 12345678 || broken "$(<said)"; ordinary=$SECONDS
run colliding d17e03e7 && ((SECONDS < 10 + 5 * ordinary)) && right "$SECONDS s against $ordinary s"
took=$SECONDS; "$R" status colliding | grep -E '^colliding|problem|epochs' | cut -c1-200
wrong "expected about $ordinary s, as for $N ordinary ids; got $(cat colliding/* 2>/dev/null | wc -l) lines after $took s"
