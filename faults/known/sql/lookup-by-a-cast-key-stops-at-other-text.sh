#!/usr/bin/env bash
# A lookup compares a table's whole-number key, cast to text, with a column of text. Text that is no number matches no row.
# The script casts no text, so nothing in it can fail. With CONTROL=1 the unmatched text is a number.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"

start_postgres
sql "CREATE TABLE users (id int PRIMARY KEY, name text); INSERT INTO users VALUES (1, 'ann')" || broken "no table"
mkdir in
[ -n "${CONTROL:-}" ] && other=2 || other=guest
printf '{"who":"%s"}\n' 1 $other >in/a.json
"$R" sql --final -e "CREATE TABLE clicks (who STRING, pt AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
CREATE TABLE users (id INT, name STRING)
  WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = 'users', 'username' = 'postgres');
SELECT who, name FROM clicks LEFT JOIN users FOR SYSTEM_TIME AS OF clicks.pt ON CAST(users.id AS STRING) = who" >rows 2>said
[ "$(sort rows | paste -sd' ')" = "[1, ann] [$other, null]" ] && right "both clicks are there"
grep -q "can't cast" said && wrong "$(grep "can't cast" said)"
grep -q 'line 4, column' said && right "refused at once"
broken "$(<said)"
