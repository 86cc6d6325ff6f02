#!/usr/bin/env bash
# A user's source returns MORE from a read that gave something ("there may be more at once"), and CAUGHT_UP from one that gave nothing.
# One of its two partitions gets a tombstone each second, and nothing else. With idle=3s it never becomes idle, so no window ever closes.
# Right: "tombstones ... do not keep it awake" (connectors.md). With CONTROL=1 that partition gets no tombstones.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Counts.java <<'J'
package com.example;
import dev.reprise.api.*;
import dev.reprise.api.connect.*;
import java.time.Duration;
import java.util.*;
public final class Counts implements PipelineDefinition, Connector {
  public record Scan(long ts) {}
  public record Count(long start, long count) {}
  public void define(Pipeline p) {
    p.read("in", Scan.class).eventTime(Scan::ts, Duration.ZERO).keyBy(it -> "all").window(Windows.tumbling(Duration.ofSeconds(1)))
        .aggregate("count", Count.class, Aggregate.count(), (key, window, count) -> new Count(window.start(), count)).writeTo("out");
  }
  public String scheme() { return "queue"; }
  public Source source(Address address) {
    return new Source() {
      public boolean bounded() { return false; }
      public List<Partition> plan() {
        var now = new Cursor(System.currentTimeMillis() / 1000, "");
        return List.of(new Partition("scans", now, 0), new Partition("deletions", now, 0));
      }
      public Reader open(Partition partition, Cursor from) {
        boolean scans = partition.name().equals("scans");
        return new Reader() {
          long second = from.offset();
          public Cursor cursor() { return new Cursor(second, ""); }
          public Status read(int limit, Receiver into) {
            if (second >= System.currentTimeMillis() / 1000 || (!scans && address.place().equals("quiet"))) return Status.CAUGHT_UP;
            into.message(second, new Message("k".getBytes(), scans ? ("{\"ts\":" + second * 1000 + "}").getBytes() : null, List.of(), Message.NO_TIMESTAMP));
            second++;
            return Status.MORE;
          }
        };
      }
    };
  }
}
J
mkdir -p app/META-INF/services; echo com.example.Counts >app/META-INF/services/dev.reprise.api.connect.Connector
build app Counts; up 1 --memory 128m
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in "in=queue://${CONTROL:+quiet}?idle=3s" --out out=out >said 2>&1 || broken "$(<said)"
within 35 has_lines 5 && right "windows close"
wrong "no window has closed in 35 s: $("$R" status p | grep -E 'problem|epochs|operator +count' | xargs)"
