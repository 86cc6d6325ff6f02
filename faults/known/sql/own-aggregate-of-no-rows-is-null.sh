#!/usr/bin/env bash
# A user's aggregate counts rows, and returns a primitive long. In a subquery that has no rows it gives NULL, so `= 0` selects nothing,
# though with a FILTER that passes no row it gives 0. CONTROL=1 uses COUNT.
source "$(dirname "$0")/../lib.sh"; source "$HERE/../tables/common.sh"
echo 'package u; public class Tally { public long[] createAccumulator() { return new long[1]; } public void accumulate(long[] a, int v) { a[0]++; }
  public void retract(long[] a, int v) { a[0]--; } public long getValue(long[] a) { return a[0]; } }' >Tally.java
"$JDK/bin/javac" -d f Tally.java && "$JDK/bin/jar" cf f.jar -C f . || broken "no jar"
send 1 2 2 2
echo "CREATE FUNCTION tally AS 'u.Tally' USING JAR 'f.jar'; CREATE TABLE t (id INT, v INT) $(folder in json);
  SELECT id FROM t a WHERE (SELECT $(triggered && echo tally || echo COUNT)(b.id) FROM t b WHERE b.v = a.id) = 0;" >p.sql
got=$("$R" sql p.sql --final 2>log) || broken "$(cat log)"
[ "$got" = "[1]" ] && right "row 1 has no children"
wrong "expected [1]; got '$got'"
