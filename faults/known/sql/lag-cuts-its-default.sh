#!/usr/bin/env bash
# LAG's default is longer than its column's type. Flink 2.3 gives the default as it is written.
# With CONTROL=1 the column is a STRING.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"

mkdir in
printf '%s\n' '{"country":"GB","ts":"2027-01-01 00:00:01"}' '{"country":"FR","ts":"2027-01-01 00:00:02"}' >in/a.json
[ -n "${CONTROL:-}" ] && type=STRING || type='VARCHAR(2)'
"$R" sql --final -e "
CREATE TABLE t (country $type, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
SELECT country, LAG(country, 1, 'NONE') OVER (ORDER BY ts) FROM t" >rows 2>said || broken "$(<said)"
got=$(sort rows | paste -sd' ')
[ "$got" = "[FR, GB] [GB, NONE]" ] && right "$got"
wrong "it gives $got, where Flink gives [FR, GB] [GB, NONE]"
