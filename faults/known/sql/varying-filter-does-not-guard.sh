#!/usr/bin/env bash
# An aggregate's FILTER leaves out the only row for which its argument fails, and also draws a number.
# That row should be passed over. With CONTROL=1 the filter draws none.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

mkdir in; printf '{"n":%s}\n' 0 5 >in/a.json
[ -n "${CONTROL:-}" ] || drawn='AND RAND() < 2'
timeout 60 "$R" sql --final -e "CREATE TABLE t (n INT) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
SELECT SUM(10 / n) FILTER (WHERE n <> 0 ${drawn:-}) FROM t" >rows 2>said
[ "$(<rows)" = '[2]' ] && right "the sum is 2"
grep -q 'by zero' said || broken "$(<said)"
wrong "it stops at the row that was left out"
