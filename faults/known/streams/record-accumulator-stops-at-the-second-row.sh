#!/usr/bin/env bash
# An aggregate function's accumulator is a record with a Set, which is a supported type. It should count 3 depots, or be refused at submit.
# In the control the accumulator is a plain class.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
cat >Depots.java <<JAVA
package com.example;
import java.util.*;
public class Depots {
  $(pick 'public record Seen(Set<String> names) {}' 'public static class Seen { Set<String> names; Seen(Set<String> names) { this.names = names; } }')
  public Seen createAccumulator() { return new Seen(new HashSet<>()); }
  public void accumulate(Seen s, String depot) { s.names.add(depot); }
  public Integer getValue(Seen s) { return s.names.size(); }
}
JAVA
functions; up 1
for i in 1 2 3; do echo "{\"depot\":\"d$i\",\"ts\":\"2024-01-01 10:00:0$i\"}"; done | put in/a
cat >job.sql <<SQL
CREATE FUNCTION depots AS 'com.example.Depots' USING JAR '$D/f.jar';
CREATE TABLE scans (depot STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ($(folder in));
CREATE TABLE totals (n INT) WITH ($(folder out));
INSERT INTO totals SELECT depots(depot) FROM TUMBLE(TABLE scans, DESCRIPTOR(ts), INTERVAL '1' HOUR) GROUP BY window_start, window_end;
SQL
submit || { [ "${CONTROL:-}" != 1 ] && grep -qi accumulator said && right "refused: $(<said)"; broken "$(<said)"; }
within 60 ended || broken "the job did not end"
[ "$(written out)" = '{"n":3}' ] && right "3 depots"
wrong "it published '$(written out)', and status says: $(problem)"
