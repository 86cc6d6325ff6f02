#!/usr/bin/env bash
# A fix lengthens the time between a key's three reminders. `keep` refuses the chain of a second reminder, and says that it needs over 2,000 events.
# CONTROL=1 fetches the first reminder.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Nag.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Nag implements PipelineDefinition {
  static final long GAP = 10_000;
  public record Visit(String user, long time) {}
  public record Reminder(String user, long at, long nth) {}
  public void define(Pipeline pipeline) {
    pipeline.read("in", Visit.class).eventTime(Visit::time, java.time.Duration.ZERO).keyBy(Visit::user)
        .process("nag", Long.class, Reminder.class,
            (it, state, out) -> { state.set(0L); state.wakeAt(it.time() + GAP); },
            (user, state, out) -> {
              long nth = state.set(state.get() + 1);
              out.emit(new Reminder(user, state.time(), nth));
              if (nth < 3) state.wakeAt(state.time() + GAP); else state.remove();
            })
        .writeTo("out");
  }
}
JAVA
build bug Nag; build fix Nag 's/10_000/12_000/'
mkdir in project && cp "$ROOT/examples/parcel-eta/pom.xml" project
for second in $(seq 200); do
  [[ " ${VISITS:-1 100} " == *" $second "* ]] && user=ann || user=clock
  echo "{\"user\":\"$user\",\"time\":${second}000}"
done >in/a.jsonl
up 1
"$R" submit bug.jar --name p --parallelism 1 --wait --in in=in --out out=out >/dev/null || broken "it does not run"
[ -z "${CONTROL:-}" ] && nth=${NTH:-2} || nth=1
found() { id=$("$R" find p --match "\"ann\",\"at\":$((100000 + nth * 10000))," 2>/dev/null) && "$R" fetch p --chain "${id%% *}" -o b.bundle >/dev/null 2>&1; }
within 30 found || broken "no bundle"
said=$("$R" keep b.bundle --code fix.jar --project project --name nag 2>&1) || wrong "$(grep reprise: <<<"$said")"
grep -qF "\"at\":$((100000 + nth * 12000)),\"nth\":$nth" project/src/test/resources/incidents/*.jsonl && right "the test has the corrected line"
wrong "the test lacks the corrected line: $(cat project/src/test/resources/incidents/*.jsonl)"
