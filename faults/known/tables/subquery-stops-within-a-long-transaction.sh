#!/usr/bin/env bash
# One transaction marks a new row as current, adds many others, and unmarks the old one. No committed state has two current rows.
# The scalar subquery should go on to the new value. With CONTROL=1 the old row is unmarked first.
# Marks: race
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 256m
must "CREATE TABLE a (id int PRIMARY KEY, live boolean); ALTER TABLE a REPLICA IDENTITY FULL; CREATE TABLE b (id int PRIMARY KEY, v int); INSERT INTO a VALUES (1, true)"
send 7 0
echo "$INPUT CREATE TABLE a (id INT PRIMARY KEY NOT ENFORCED, live BOOLEAN) $(cdc a); CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, v INT) $(jdbc b);
INSERT INTO o SELECT id, (SELECT id FROM a WHERE live) FROM t;" >p.sql
run submit p.sql --name p --epoch 1s --parallelism 1; await "TABLE b" "7|1"
unmark="UPDATE a SET live = false WHERE id = 1;"
must "BEGIN; $(triggered || echo "$unmark") INSERT INTO a VALUES (2, true); INSERT INTO a SELECT i, false FROM generate_series(3, 1000000) i; $unmark COMMIT"
settled() { gives "TABLE b" "7|2" || problem | grep "several rows" >said; }
within 90 settled || broken "nothing came"
gives "TABLE b" "7|2" && right "it has the new value"
wrong "$(<said)"
