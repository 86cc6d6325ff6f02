#!/usr/bin/env bash
# A subquery picks a top row. It should run within HAVING, as it does within WHERE, which CONTROL=1 tries.
source "$(dirname "$0")/../lib.sh"

mkdir in; printf '{"v":%s}\n' 1 2 >in/a.json
top="v IN (SELECT v FROM (SELECT v, ROW_NUMBER() OVER (ORDER BY v DESC) AS n FROM t) WHERE n = 1)"
[ -n "${CONTROL:-}" ] && clauses="WHERE $top GROUP BY v" || clauses="GROUP BY v HAVING $top"
"$R" sql --final -e "CREATE TABLE t (v INT) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json'); SELECT v FROM t $clauses" >said 2>&1
grep -qxF '[2]' said && right "it gives the top row"
wrong "$(<said)"
