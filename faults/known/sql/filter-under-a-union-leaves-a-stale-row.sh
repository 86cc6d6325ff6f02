#!/usr/bin/env bash
# One INSERT unites a filtered change stream with another, into a table with 'sink.shared' = 'false'. An update with only a key
# for its old row takes an earlier row out of the filter. The row should go, or the script should stop. With CONTROL=1 there is no union.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres
sql "CREATE TABLE o (id int PRIMARY KEY, v int); INSERT INTO o VALUES (1, 0)"
mkdir t u; change u '{"id":1}' "$(row 1 3 1)" 1 >t/1.json; change c null "$(row 2 2 0)" 1 >u/1.json
[ -n "${CONTROL:-}" ] && more= || more='UNION ALL SELECT id, v FROM u WHERE g = 1'
echo "$(changes t) $(changes u) $(table o o | sed "s/'username'/'sink.shared' = 'false', &/")
  INSERT INTO o SELECT id, v FROM t WHERE g = 1 $more;" >s.sql
up 1; run s
[ -z "$(rows o)" ] && right "the row has gone"
wrong "the table still has $(rows o)"
