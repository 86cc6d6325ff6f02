#!/usr/bin/env bash
# Two INSERTs filter one change stream into one table. An update with only a key for its old row takes an earlier row out of both.
# The row should go. With CONTROL=1 the old row is whole.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres
sql "CREATE TABLE o (id int PRIMARY KEY, v int); INSERT INTO o VALUES (1, 0)"
[ -n "${CONTROL:-}" ] && old=$(row 1 1 0) || old='{"id":1}'
mkdir t; change u "$old" "$(row 1 3 1)" 1 >t/1.json
echo "$(changes t) $(table o o | sed "s/'username'/'sink.shared' = 'false', &/") EXECUTE STATEMENT SET BEGIN
  INSERT INTO o SELECT id, v FROM t WHERE g = 1; INSERT INTO o SELECT id, v FROM t WHERE g = 2; END;" >s.sql
up 1; run s
[ -z "$(rows o)" ] && right "the row has gone"
wrong "the table still has $(rows o)"
