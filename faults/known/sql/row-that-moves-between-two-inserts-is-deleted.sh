#!/usr/bin/env bash
# Two INSERTs fill one keyed table, each with the orders of one status. An order that changes its status is still in one of them.
# With CONTROL=1 one INSERT has the two SELECTs in a UNION ALL.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"

start_postgres
sql "CREATE TABLE board (id int PRIMARY KEY, status text)" || broken "no table"
mkdir in
cat >in/a.json <<'E'
{"op":"c","after":{"id":1,"status":"open"}}
{"op":"c","after":{"id":2,"status":"paid"}}
{"op":"u","before":{"id":1,"status":"open"},"after":{"id":1,"status":"paid"}}
{"op":"u","before":{"id":2,"status":"paid"},"after":{"id":2,"status":"open"}}
E
[ -n "${CONTROL:-}" ] && and='UNION ALL' || and='; INSERT INTO board'
cat >p.sql <<E
CREATE TABLE orders (id INT PRIMARY KEY NOT ENFORCED, status STRING) WITH ('connector' = 'filesystem', 'path' = '$D/in', 'format' = 'debezium-json');
CREATE TABLE board (id INT PRIMARY KEY NOT ENFORCED, status STRING)
  WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = 'board', 'username' = 'postgres');
INSERT INTO board SELECT * FROM orders WHERE status = 'open' $and SELECT * FROM orders WHERE status = 'paid';
E
up 1
timeout 60 "$R" submit p.sql --name p --parallelism 1 --wait >said 2>&1 || { grep -q 'UNION ALL' said && right "refused" || broken "$(<said)"; }
got=$(sql 'SELECT * FROM board ORDER BY id' | paste -sd' ')
[ "$got" = "1|paid 2|open" ] && right "$got"
wrong "the job finished, and the table has only $got, where the two queries give 1|paid 2|open"
