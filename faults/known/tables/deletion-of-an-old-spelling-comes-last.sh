#!/usr/bin/env bash
# A citext key is respelt, and the new row reaches the output's task before the old one's deletion, as it can from two partitions.
# Right: the table has the new row, as the query's result does. With CONTROL=1 the deletion comes first.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 128m
must "CREATE EXTENSION citext; CREATE TABLE users (name citext PRIMARY KEY, v int)"
echo "CREATE TABLE t (name STRING PRIMARY KEY NOT ENFORCED, v INT) $(folder in debezium-json "$FOLLOW");
  CREATE TABLE o (name STRING PRIMARY KEY NOT ENFORCED, v INT) $(jdbc users); INSERT INTO o SELECT * FROM t;" >p.sql
added() { printf '{"op":"c","after":{"name":"%s","v":%s}}\n' "$@"; }
deleted() { printf '{"op":"d","before":{"name":"%s","v":%s}}\n' "$@"; }
added Ann 1 | put in/a.json
run submit p.sql --name p --epoch 1s --parallelism 1; await "TABLE users" "Ann|1"
{ if triggered; then added ann 1; deleted Ann 1; else deleted Ann 1; added ann 1; fi; added end 2; } | put in/b.json
await "SELECT max(v) FROM users" 2
gives "TABLE users ORDER BY 1" "ann|1 end|2" && right "the row has its new spelling"
wrong "the respelt row has gone: $(rows "TABLE users")"
