#!/usr/bin/env bash
# Table c has one INSERT. An update with only a key for its old row takes an earlier row out of its filter. Two INSERTs into another table have the same filter among theirs.
# The row should leave c. With CONTROL=1 the other table's filter is spelt otherwise.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/sql.sh"
start_postgres
for t in b c; do sql "CREATE TABLE $t (id int PRIMARY KEY, v int); INSERT INTO $t VALUES (1, 0), (2, 0)"; done
mkdir t; { change u '{"id":1}' "$(row 1 2 1)" 1; change u '{"id":2}' "$(row 2 1 1)" 2; } >t/1.json
[ -n "${CONTROL:-}" ] && first='g < 2' || first='g = 1'
echo "$(changes t) $(table b b) $(table c c) EXECUTE STATEMENT SET BEGIN INSERT INTO c SELECT id, v FROM t WHERE g = 1;
  INSERT INTO b SELECT id, v FROM t WHERE $first; INSERT INTO b SELECT id, v FROM t WHERE g = 2; END;" >s.sql
up 1; run s
[ "$(rows c)" = "2=1" ] && right "c has $(rows c)"
wrong "c has $(rows c), where 2=1 is right"
