#!/usr/bin/env bash
# One ordered file at parallelism 1, through three processes, of which the last two have timers. The fix takes the lag away and changes what the first passes on.
# In a trial, a few records find an older watermark than in a real run. Only such records are written, and only with the fix.
# Right: the trial writes none, as the real run of the fix does.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Chain.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
public final class Chain implements PipelineDefinition {
  public record Event(String key, long ts, long seen) {}
  static Flow<Event> watch(Flow<Event> in, String name) {
    return in.keyBy(Event::key).process(name, Long.class, Event.class,
        (e, state, out) -> { state.wakeAt(state.time() + 40); out.emit(new Event(e.key(), e.ts(), state.watermark())); },
        (key, state, out) -> out.emit(new Event(key, -1, 0)));
  }
  public void define(Pipeline p) {
    boolean fix = p.parameter("fix").equals("1");
    var thin = p.read("in", Event.class).eventTime(Event::ts, Duration.ofMillis(fix ? 0 : 7)).filter(e -> e.seen() >= 90).keyBy(Event::key)
        .process("a", Long.class, Event.class, (e, state, out) -> { if (state.set(state.orElse(0L) + 1) % (fix ? 5 : 3) != 0) out.emit(e); });
    watch(watch(thin, "b"), "c").filter(e -> fix && e.ts() >= 0 && e.seen() != e.ts() - 1).writeTo("out");
  }
}
JAVA
build app Chain; mkdir in; up 1
python3 -c '
import random
random.seed(1)
for i in range(40000): print("{\"key\":\"a%d\",\"ts\":%d,\"seen\":%d}" % (random.randrange(12), i, random.randrange(100)))' >in/a.jsonl
for fix in 0 1; do
  "$R" submit app.jar --name "p$fix" --parallelism 1 --set "fix=$fix" --in 'in=in?rate=20000' --out "out=out$fix" --wait >said 2>&1 || broken "$(<said)"
done
has_lines 1 out1 && broken "the real run of the fix wrote $(cat out1/* | head -3)"
"$R" try p0 --set fix=1 --from-epoch 1 >said 2>&1
(($? <= 1)) || broken "$(<said)"
grep -q '"seen"' said && wrong "$(<said)"
right "$(<said)"
