#!/usr/bin/env bash
# A CSV file has a title above its two rows. A table that ignores errors should give those two, or stop.
source "$(dirname "$0")/../lib.sh"

mkdir in; { [ -n "${CONTROL:-}" ] || echo 'Sales in March'; printf '1,10\n2,20\n'; } >in/a.csv
"$R" sql --final -e "
CREATE TABLE t (id STRING, v INT) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT COUNT(*) FROM t" >said 2>&1 || broken "$(<said)"
grep -qxF '[2]' said && right "it has two rows"
wrong "it has $(tail -n 1 said) rows"
