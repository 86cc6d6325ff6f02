#!/usr/bin/env bash
# One upgrade adds an optional field to the input, and another a constant to an enum. No function changes, and the rules for types allow both.
# Both should pass. With CONTROL=1 only the text of a result changes.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
cat >Hubs.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
import java.util.Optional;
public final class Hubs implements PipelineDefinition {
  public enum Status { IN, OUT }
  public record Scan(String from, String to, Status status, long grams, long ts) {}
  public static class Total { public long grams; }
  static Total of(Scan s) { var t = new Total(); t.grams = s.grams(); return t; }
  static Total add(Total a, Total b) { var t = new Total(); t.grams = a.grams + b.grams; return t; }
  static <T> Flow<String> count(String name, KeyedFlow<String, T> keyed) {
    return keyed.process(name, Long.class, String.class, (_, n, out) -> out.emit("n=" + n.set(n.orElse(0L) + 1)));
  }
  public void define(Pipeline p) {
    var in = p.read("in", Scan.class).eventTime(Scan::ts, Duration.ZERO);
    count("statuses", in.keyBy(s -> s.status().name()))
        .union(count("ends", in.map(String.class, Scan::from).union(in.map(String.class, Scan::to)).keyBy(hub -> hub)))
        .union(in.keyBy(Scan::from).window(Windows.tumbling(Duration.ofDays(1)))
            .aggregate("weights", String.class, new Aggregate<Scan, Total>(Total.class, Hubs::of, Hubs::add), (hub, _, t) -> hub + "=" + t.grams))
        .writeTo("out", Format.text());
  }
}
J
field='s/long ts)/long ts, Optional<String> note)/'; constant='s/IN, OUT/IN, OUT, LOST/'
[ -z "${CONTROL:-}" ] || { field='s/"n="/"count="/'; constant=$field; }
build first Hubs; build field Hubs "$field"; build constant Hubs "$constant"; start
for ts in 1 2 3; do feed "{\"from\":\"York\",\"to\":\"Leeds\",\"status\":\"IN\",\"grams\":5,\"ts\":$ts}"; done
for jar in field constant; do
  "$R" fork p $jar $jar.jar --out out=$jar.out >said 2>&1 || { grep -q -e --keep-state said || broken "$(<said)"; echo "$jar: $(<said)" >>refused; }
done
[ -e refused ] && wrong "$(<refused)"
right "both pass"
