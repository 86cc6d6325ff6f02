#!/usr/bin/env bash
# Each of two scripts copies one group of a change stream to the same table, and an update takes a row from the later one to the earlier.
# The row should stay. With CONTROL=1 the scripts run in the other order.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres
sql "CREATE TABLE o (id int PRIMARY KEY, v int)"
mkdir t; { change c null "$(row 1 2 0)" 1; change u "$(row 1 2 0)" "$(row 1 1 1)" 2; } >t/1.json
[ -n "${CONTROL:-}" ] && groups='2 1' || groups='1 2'
up 1
for g in $groups; do echo "$(changes t) $(table o o) INSERT INTO o SELECT id, v FROM t WHERE g = $g;" >s$g.sql; run s$g; done
[ "$(rows o)" = 1=1 ] && right "the table has the row"
wrong "the table has [$(rows o)], where 1=1 is right"
