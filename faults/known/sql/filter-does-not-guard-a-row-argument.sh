#!/usr/bin/env bash
# An aggregate of a ROW has a FILTER that leaves out the only row for which its argument fails.
# Right: that row is passed over. With CONTROL=1 the argument is a number.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
printf '{"n":%s}\n' 0 5 | put in/a.json
timeout 60 "$R" sql --final -e "CREATE TABLE t (n INT) $(table in json); SELECT COUNT(DISTINCT $(pick 'ROW(10 / n, n)' '10 / n')) FILTER (WHERE n <> 0) FROM t" >rows 2>said
[ "$(<rows)" = '[1]' ] && right "the count is 1"
grep -q 'by zero' said || broken "$(<said)"
wrong "it stops at the row that was left out"
