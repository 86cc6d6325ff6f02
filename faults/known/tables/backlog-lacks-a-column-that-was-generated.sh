#!/usr/bin/env bash
# Stop, a change, the last column is made plain from generated, an upgrade that reads it with altered=ignore, resume.
# The input should give its value or stop. With CONTROL=1 the change comes after the migration.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 128m
must "CREATE TABLE a (id int PRIMARY KEY, g int GENERATED ALWAYS AS (id) STORED); ALTER TABLE a REPLICA IDENTITY FULL; CREATE TABLE b (id int PRIMARY KEY, g int); INSERT INTO a VALUES (1)"
script() { echo "CREATE TABLE a (id INT PRIMARY KEY NOT ENFORCED$1) $(cdc a); CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED$1) $(jdbc b); INSERT INTO o SELECT * FROM a;" >p.sql; }
script ""; run submit p.sql --name p --epoch 1s --parallelism 1; await "SELECT id FROM b" 1
run stop p; triggered && must "INSERT INTO a VALUES (2)"
must "ALTER TABLE a ALTER g DROP EXPRESSION"; script ", g INT"
triggered || must "INSERT INTO a VALUES (2, 2)"
run upgrade p p.sql --in "$("$R" status p | awk '$1 == "in" { print $2 }')&altered=ignore"; run resume p
within 25 gives "SELECT max(id) FROM b" 2 || { complains && right "$(problem)"; broken "nothing came"; }
gives "SELECT g FROM b WHERE id = 2" 2 && right "row 2 has its value"
wrong "row 2 is 2|2, but the copy has $(rows "TABLE b ORDER BY 1")"
