#!/usr/bin/env bash
# A pipeline that reads postgres-cdc is cancelled, and its retention passes, while its server is down.
# Right: its replication slot goes once the server is back. With CONTROL=1 the server stays up.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
start_postgres; up 1; sql 'CREATE TABLE t (id INT PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1)' || broken "no table"
cat >p.sql <<SQL
CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED) WITH ('connector' = 'postgres-cdc', 'hostname' = '127.0.0.1', 'port' = '$PGPORT',
  'username' = 'postgres', 'database-name' = 'postgres', 'schema-name' = 'public', 'table-name' = 't', 'slot.name' = 'reader');
CREATE TABLE o (id INT) $(table out debezium-json);
INSERT INTO o SELECT * FROM t;
SQL
start p.sql --retention 10s; within 60 has_lines 1 || broken "no output"
run cancel p
if triggered; then
  kill -INT "$POSTGRES"; wait "$POSTGRES"
  within 90 grep -qrs "state of p is expiring" c/node-0 || broken "the state does not expire"
  start_postgres
fi
has_no_slot() { [ -z "$(sql 'SELECT 1 FROM pg_replication_slots')" ]; }; within 40 has_no_slot
slots=$(sql 'SELECT slot_name FROM pg_replication_slots') || broken "no answer"
[ -z "$slots" ] && right "there is no slot"
wrong "the slot $slots keeps the database's log"
