#!/usr/bin/env bash
# A PostgreSQL server is put back from a disk copy that has an input's slot, but lacks an update that its snapshot read.
# The input should stop, since the row that it gave is not the table's.
# Marks: postgres
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
PATH=$(dirname "$(readlink -f "$(command -v initdb)")"):$PATH
PORT=$(free_port); AS=(); mkdir pg
((UID)) || { chmod o+x .; chown nobody pg; AS=(setpriv --reuid=nobody --regid=65534 --clear-groups); }
server() { "${AS[@]}" pg_ctl "$1" -s -m immediate -D pg/data -l pg/log -o "-p $PORT -h 127.0.0.1 -k '' -c wal_level=logical"; }
sql() { psql -XAtq "host=127.0.0.1 port=$PORT user=postgres" <<<"$1"; }
trap 'server stop; clean_up' EXIT
"${AS[@]}" initdb -D pg/data -U postgres -A trust -E UTF8 --no-sync >/dev/null &&
  echo 'max_prepared_transactions = 2' >>pg/data/postgresql.conf && server start || broken "no server"
sql 'CREATE TABLE t (id int PRIMARY KEY, v int); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1)'
cat >copy.sql <<END
CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, v INT) WITH ('connector' = 'postgres-cdc', 'hostname' = '127.0.0.1', 'port' = '$PORT',
  'database-name' = 'postgres', 'schema-name' = 'public', 'table-name' = 't', 'slot.name' = 't', 'username' = 'postgres');
CREATE TABLE changes (id INT, v INT) WITH ('connector' = 'filesystem', 'path' = 'out', 'format' = 'debezium-json');
INSERT INTO changes SELECT * FROM t;
END
up 1

# Transactions that overlap let the slot be made, and the last of them holds the snapshot back.
held=0; sql "BEGIN; PREPARE TRANSACTION '0'"
"$R" submit copy.sql --name copy --epoch 1s --parallelism 1 >/dev/null || broken "no pipeline"
has_slot() { [ "$(sql 'SELECT confirmed_flush_lsn FROM pg_replication_slots')" ]; }
until within 2 has_slot; do
  ((++held < 30)) || broken "no slot"
  sql "BEGIN; PREPARE TRANSACTION '$held'; COMMIT PREPARED '$((held - 1))'"
done
server stop && cp -a pg/data pg/copy && server start || broken "no copy"
sql "UPDATE t SET v = 1000; COMMIT PREPARED '$held'"
within 60 grep -rqs '"v":1000' out && ! has_lines 2 || broken "the snapshot did not read the update"

# The copy's log grows beyond the input's position, on a port that the input does not know.
server stop && rm -r pg/data && mv pg/copy pg/data
(PORT=$(free_port); server start && sql 'CREATE TABLE other AS SELECT generate_series(1, 100000)' && server stop) && server start || broken "no restore"
sql 'INSERT INTO t VALUES (2, 2)'
stopped() { "$R" status copy | grep -q 'has lost changes'; }
settled() { has_lines 2 || stopped; }
within 60 settled || broken "the input neither stopped nor went on"
has_lines 2 && wrong "the input went on, and row 1 has 1000 in the output but $(sql 'SELECT v FROM t WHERE id = 1') in the table"
right "the input stopped"
