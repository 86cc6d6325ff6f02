#!/usr/bin/env bash
# A table of integers is followed through a publication FOR ALL TABLES. Its every row changes, and it gets a VACUUM FULL.
# Right: the input reads on. With CONTROL=1, the publication names the table.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
start_postgres; up 1 --memory 128m
tables='ALL TABLES'; [ -z "${CONTROL:-}" ] || tables='TABLE t'
sql "CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1); CREATE PUBLICATION reprise_p_t FOR $tables"
cat >p.sql <<SQL
CREATE TABLE t (id INT) WITH ('connector' = 'postgres-cdc', 'hostname' = '127.0.0.1', 'port' = '$PGPORT',
  'database-name' = 'postgres', 'schema-name' = 'public', 'table-name' = 't', 'username' = 'postgres');
CREATE TABLE o (id INT) WITH ('connector' = 'filesystem', 'path' = 'out', 'format' = 'debezium-json');
INSERT INTO o SELECT * FROM t;
SQL
submit p.sql --parallelism 1 --epoch 1s
within 40 has_lines 1 || broken "no output"
"$R" stop p >/dev/null; sql 'UPDATE t SET id = 2'; sql 'VACUUM FULL t'; "$R" resume p >/dev/null
settled() { has_lines 3 || complains; }
within 20 settled; has_lines 3 && right "it read on"
wrong "it stopped: $(field problem)"
