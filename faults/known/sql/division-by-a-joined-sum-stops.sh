#!/usr/bin/env bash
# A subquery's sum is 0 only between a retraction and its insertion, and an expression behind its join divides by it.
# Right: the quotient is given. With CONTROL=1 the divisor is in NULLIF.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
printf '%s\n' 1,5 2,7 3,-5 2,10 | put in/a.csv
expect "SET 'parallelism.default' = '1'; CREATE TABLE t (id INT, n INT) $(table in csv); CREATE VIEW latest AS SELECT id, LAST_VALUE(n) AS n FROM t GROUP BY id;
  SELECT n * 100 / $(pick '(' 'NULLIF(')(SELECT SUM(n) FROM latest)$(pick ')' ', 0)') FROM latest WHERE id = 1" '[50]' '^$'
