#!/usr/bin/env bash
# A key prints its whole record, as for dropping repeats. An upgrade adds an optional field to the records in its list, so every key that has one is another.
# Right: the upgrade is refused. With CONTROL=1 such an input is in a capture.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
cat >Trips.java <<'J'
package com.example;
import dev.reprise.api.*;
import java.util.*;
public final class Trips implements PipelineDefinition {
  public record Place(String town) {}
  public record Trip(String van, List<Place> via) {}
  public void define(Pipeline p) {
    p.read("in", Trip.class).untimed().keyBy(it -> "" + it)
        .process("count", Long.class, String.class, (_, n, out) -> out.emit("n=" + n.set(n.orElse(0L) + 1)))
        .writeTo("out", Format.text());
  }
}
J
build first Trips; build second Trips 's/String town)/String town, Optional<String> dock)/'
rare='{"van":"a","via":[{"town":"York"}]}'
feed_unrecorded "$rare" "$rare" "$rare"
feed '{"van":"a","via":[]}'
upgrade; feed "$rare"
wrong "it passes, and the count starts again: $(output 5), where n=4 is right"
