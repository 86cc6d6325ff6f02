#!/usr/bin/env bash
# Two aggregate functions of the user's: a median by two heaps, and a parcel's depots in the order first seen, in a LinkedHashSet.
# They should give 5 and york>leeds>bath, or be refused or fail, as reference/types.md says of state that would lose its order.
# In the control the heap holds negated numbers and needs no comparator, and the depots are in a list.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
cat >Median.java <<JAVA
package com.example;
import java.util.*;
public class Median {
  static final long SIGN = $(pick 1 -1);
  public static class Heaps {
    public PriorityQueue<Long> low = new PriorityQueue<>($(pick 'Comparator.reverseOrder()' ''));
    public PriorityQueue<Long> high = new PriorityQueue<>();
  }
  public Heaps createAccumulator() { return new Heaps(); }
  public void accumulate(Heaps h, Long value) {
    h.low.add(SIGN * value);
    h.high.add(SIGN * h.low.poll());
    if (h.high.size() > h.low.size()) h.low.add(SIGN * h.high.poll());
  }
  public Long getValue(Heaps h) { return SIGN * h.low.peek(); }
}
JAVA
cat >Route.java <<JAVA
package com.example;
import java.util.*;
public class Route {
  public static class Seen { public $(pick 'Set<String> depots = new LinkedHashSet<>()' 'List<String> depots = new ArrayList<>()'); }
  public Seen createAccumulator() { return new Seen(); }
  public void accumulate(Seen s, String depot) { if (!s.depots.contains(depot)) s.depots.add(depot); }
  public String getValue(Seen s) { return String.join(">", s.depots); }
}
JAVA
functions; up 1
depots=(bath york leeds)
for i in {1..9}; do echo "{\"weight\":$i,\"depot\":\"${depots[i % 3]}\",\"ts\":\"2024-01-01 10:00:0$i\"}"; done | put in/a
cat >job.sql <<SQL
CREATE FUNCTION middle AS 'com.example.Median' USING JAR '$D/f.jar';
CREATE FUNCTION route AS 'com.example.Route' USING JAR '$D/f.jar';
CREATE TABLE scans (weight BIGINT, depot STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ($(folder in));
CREATE TABLE totals (middle BIGINT, route STRING) WITH ($(folder out));
INSERT INTO totals SELECT middle(weight), route(depot) FROM TUMBLE(TABLE scans, DESCRIPTOR(ts), INTERVAL '1' HOUR) GROUP BY window_start, window_end;
SQL
loud() { [ "${CONTROL:-}" != 1 ] && grep -qiE 'comparator|LinkedHashSet|order' <<<"$1" && right "it says: $1"; broken "$1"; }
submit || loud "$(<said)"
within 60 ended || broken "the job did not end"
finished || loud "$(problem)"
[ "$(written out)" = '{"middle":5,"route":"york>leeds>bath"}' ] && right "$(written out)"
wrong "it published $(written out), and not 5 and york>leeds>bath"
