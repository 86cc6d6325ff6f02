#!/usr/bin/env bash
# TIMESTAMPADD of microseconds on a TIMESTAMP(6) should add them, or be refused as in Flink 2.3.
# With CONTROL=1 they are whole milliseconds.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"

mkdir in
[ -n "${CONTROL:-}" ] && micros=2000 || micros=1999
echo '{"ts":"2027-01-01 00:00:00.000000","micros":'$micros'}' >in/a.json
"$R" sql --final -e "CREATE TABLE t (ts TIMESTAMP(6), micros INT) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
SELECT TIMESTAMPADD(MICROSECOND, micros, ts) FROM t" >rows 2>said || { grep -q 'line 2, column' said && right "refused" || broken "$(<said)"; }
[ "$(<rows)" = "[2027-01-01 00:00:00.00$micros]" ] && right "$(<rows)"
wrong "midnight plus $micros microseconds is $(<rows)"
