#!/usr/bin/env bash
# A script reads long ids that end in .0 from JSON, which the manual allows. They must keep their digits.
# With CONTROL=1 they have no .0.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"

mkdir in
[ -n "${CONTROL:-}" ] && end= || end=.0
printf '{"id":%s}\n' 1234567890123456789$end 1234567890123456790$end >in/a.json
"$R" sql --final -e "CREATE TABLE t (id BIGINT) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
SELECT id, COUNT(*) FROM t GROUP BY id" >rows 2>said || broken "$(<said)"
got=$(sort rows | paste -sd' ')
[ "$got" = "[1234567890123456789, 1] [1234567890123456790, 1]" ] && right "$got"
wrong "the ids 1234567890123456789$end and 1234567890123456790$end give $got"
