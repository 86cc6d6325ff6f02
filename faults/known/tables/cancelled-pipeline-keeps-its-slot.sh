#!/usr/bin/env bash
# A pipeline that reads postgres-cdc is cancelled, and its retention passes, after which no fork can carry on from it.
# Right: its replication slot has gone too. With CONTROL=1 no pipeline is submitted.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
start_postgres; up 1; sql 'CREATE TABLE t (id INT PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1)' || broken "no table"
cat >p.sql <<SQL
CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED) WITH ('connector' = 'postgres-cdc', 'hostname' = '127.0.0.1', 'port' = '$PGPORT',
  'username' = 'postgres', 'database-name' = 'postgres', 'schema-name' = 'public', 'table-name' = 't', 'slot.name' = 'reader');
CREATE TABLE o (id INT) $(table out debezium-json);
INSERT INTO o SELECT * FROM t;
SQL
if triggered; then
  start p.sql --retention 10s; within 60 has_lines 1 || broken "no output"
  run cancel p; has_no_slot() { [ -z "$(sql 'SELECT 1 FROM pg_replication_slots')" ]; }; within 30 has_no_slot
fi
slots=$(sql 'SELECT slot_name FROM pg_replication_slots') || broken "no answer"
[ -z "$slots" ] && right "there is no slot"
wrong "the slot $slots keeps the database's log"
