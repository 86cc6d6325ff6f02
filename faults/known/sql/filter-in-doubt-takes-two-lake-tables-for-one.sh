#!/usr/bin/env bash
# A script fills two Iceberg tables that go by their own names, each with one INSERT. An update with only a key for its old row takes an earlier row out of a's filter.
# The row should leave a. With CONTROL=1 the tables have 'catalog-table'.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/sql.sh"
start_postgres
lake() { echo "CREATE TABLE $1 (id INT PRIMARY KEY NOT ENFORCED, v INT) WITH ('connector' = 'iceberg', 'uri' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres',
  'jdbc.user' = 'postgres', 'catalog-database' = 'd', $([ -z "${CONTROL:-}" ] || echo "'catalog-table' = '$1',") 'warehouse' = '$D/lake');"; }
mkdir dump t
{ change c null "$(row 1 1 0)" 1; change c null "$(row 2 1 0)" 1; } >dump/1.json
{ change u '{"id":1}' "$(row 1 2 1)" 2; change u '{"id":2}' "$(row 2 1 1)" 3; } >t/1.json
echo "$(changes dump) $(lake a) INSERT INTO a SELECT id, v FROM dump;" >load.sql
echo "$(changes t) $(lake a) $(lake b) EXECUTE STATEMENT SET BEGIN
  INSERT INTO a SELECT id, v FROM t WHERE g = 1; INSERT INTO b SELECT id, v FROM t WHERE g = 2; END;" >s.sql
up 1; run load; run s
got=$(timeout 120 "$R" sql --final -e "$(lake a) SELECT id FROM a;" 2>said) || broken "$(<said)"
got=$(tr -dc '0-9\n' <<<"$got" | grep . | sort | paste -sd ' ')
[ "$got" = 2 ] && right "a has only row 2"
wrong "a has the rows [$got], where only 2 passes its filter"
