#!/usr/bin/env bash
# Two times differ only beyond the three digits of their column, so they should be one value.
source "$(dirname "$0")/../lib.sh"

mkdir in; printf '{"ts":"2027-01-01 00:00:00.123%s"}\n' 1 "${CONTROL:-2}" >in/a.json
"$R" sql --final -e "
CREATE TABLE t (ts TIMESTAMP(3)) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
SELECT COUNT(DISTINCT ts) FROM t" >said 2>&1 || broken "$(<said)"
grep -qxF '[1]' said && right "they are one value"
wrong "they are $(tail -n 1 said) values"
