#!/usr/bin/env bash
# A sum of 20 million is 40 million between a row's retraction and its insertion, which is too much to multiply by 100 in an INT.
# Every result that an epoch could publish fits. With CONTROL=1 the numbers are BIGINT.
source "$(dirname "$0")/../lib.sh"

mkdir in; printf '%s\n' 1,20000000 2,-20000000 3,20000000 2,-19999999 >in/a.csv
"$R" sql --final -e "
CREATE TABLE t (id INT, n ${CONTROL:+BIG}INT) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'csv');
SELECT SUM(n) * 100 FROM (SELECT id, LAST_VALUE(n) AS n FROM t GROUP BY id)" >said 2>&1
grep -qxF '[2000000100]' said && right "the product is given"
grep -q 'does not fit' said || broken "$(<said)"
wrong "it stops at a value that the sum has only amid an update"
