#!/usr/bin/env bash
# Two INSERTs with opposite filters copy one change stream to one table, which the script declares twice. Updates move rows from each filter to the other.
# Rows 1 and 2 are from before the script's start. With CONTROL=1 both INSERTs use one declaration.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/sql.sh"
start_postgres
sql "CREATE TABLE o (id int PRIMARY KEY, v int); INSERT INTO o VALUES (1, 0), (2, 0)"
mkdir t
{ change c null "$(row 3 1 0)" 1; change c null "$(row 4 2 0)" 2
  for id in 1 2 3 4; do change u "$(row $id $((2 - id % 2)) 0)" "$(row $id $((1 + id % 2)) 1)" $((2 + id)); done; } >t/1.json
[ -n "${CONTROL:-}" ] && second=o1 || second=o2
echo "$(changes t) $(table o1 o) $(table o2 o) EXECUTE STATEMENT SET BEGIN
  INSERT INTO o1 SELECT id, v FROM t WHERE g = 1; INSERT INTO $second SELECT id, v * 10 FROM t WHERE g = 2; END;" >s.sql
up 1; run s
[ "$(rows o)" = "1=10 2=1 3=10 4=1" ] && right "the table has $(rows o)"
wrong "the table has $(rows o), where 1=10 2=1 3=10 4=1 is right"
