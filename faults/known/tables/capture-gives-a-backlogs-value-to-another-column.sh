#!/usr/bin/env bash
# Stop, a change, a migration, an upgrade to the new names with altered=ignore, resume. No value changes, so the input should give them or stop.
# The migration renames price to old_price and new_price to price. HOW=generated: it makes a generated column plain, and the script begins to read it.
# With CONTROL=1 the change comes after the migration.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 128m
must "CREATE TABLE a (id int PRIMARY KEY, ${HOW:+g int GENERATED ALWAYS AS (id) STORED,} price int, new_price int); ALTER TABLE a REPLICA IDENTITY FULL; CREATE TABLE b (id int PRIMARY KEY, x int, y int)"
add() { must "INSERT INTO a VALUES ($1, ${HOW:+${2:-DEFAULT},} ${1}0, ${1}5)"; }
script() { echo "CREATE TABLE a (id INT PRIMARY KEY NOT ENFORCED, $1) $(cdc a); CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, x INT, y INT$2) $(jdbc b); INSERT INTO o SELECT * FROM a;" >p.sql; }
add 1; script "price INT, new_price INT"; ALL="SELECT id, x, y FROM b ORDER BY 1"
run submit p.sql --name p --epoch 1s --parallelism 1; await "$ALL" "1|10|15"
run stop p; triggered && add 2
if [ -n "${HOW:-}" ]; then must "ALTER TABLE a ALTER g DROP EXPRESSION; ALTER TABLE b ADD g int"; script "price INT, new_price INT, g INT" ", g INT"
else must "ALTER TABLE a RENAME price TO old_price; ALTER TABLE a RENAME new_price TO price"; script "old_price INT, price INT"; fi
triggered || add 2 2
url=$("$R" status p | awk '$1 == "in" { print $2 }')
run upgrade p p.sql --in "$url&altered=ignore"; run resume p; add 3 3
within 25 gives "SELECT max(id) FROM b" 3 || { complains && right "$(problem)"; broken "nothing came"; }
gives "$ALL" "1|10|15 2|20|25 3|30|35" && right "$(rows "$ALL")"
wrong "row 2 is 2|20|25, but the copy has $(rows "TABLE b ORDER BY 1"), and status says '$(problem)'"
