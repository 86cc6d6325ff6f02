#!/usr/bin/env bash
# Stop, a change, a wider column with other values takes the name `price`, an upgrade with altered=ignore, resume.
# The input should give that column's value or stop. With CONTROL=1 the two columns have one type.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 128m
must "CREATE TABLE a (id int PRIMARY KEY, price int, next $(triggered && echo bigint || echo int)); ALTER TABLE a REPLICA IDENTITY FULL;
  CREATE TABLE b (id int PRIMARY KEY, price bigint); INSERT INTO a VALUES (1, 10, 10)"
columns="id INT PRIMARY KEY NOT ENFORCED, price BIGINT"
echo "CREATE TABLE a ($columns) $(cdc a); CREATE TABLE o ($columns) $(jdbc b); INSERT INTO o SELECT * FROM a;" >p.sql
run submit p.sql --name p --epoch 1s --parallelism 1; await "TABLE b" "1|10"
run stop p; must "INSERT INTO a VALUES (2, 20, 25)"; must "ALTER TABLE a DROP price; ALTER TABLE a RENAME next TO price"
run upgrade p p.sql --in "$("$R" status p | awk '$1 == "in" { print $2 }')&altered=ignore"; run resume p
within 25 gives "SELECT max(id) FROM b" 2 || { complains && right "$(problem)"; broken "nothing came"; }
gives "SELECT price FROM b WHERE id = 2" 25 && right "row 2 has its value"
wrong "row 2 is 2|25, but the copy has $(rows "TABLE b ORDER BY 1")"
