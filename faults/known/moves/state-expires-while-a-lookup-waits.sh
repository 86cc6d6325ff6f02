#!/usr/bin/env bash
# A script looks each click up in PostgreSQL and counts one key, which gets five rows a second. Its state lasts 6 s. A migration locks the table for 15 s.
# Right: the count ends at the number of rows, since the clock stands while a task is blocked. CONTROL=1 takes no lock.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
start_postgres; up 1 --memory 128m; mkdir in; touch in/a.json
sql "CREATE TABLE customers (id int PRIMARY KEY, tier text); INSERT INTO customers SELECT n, 'gold' FROM generate_series(1, 1000) n" || broken "no table"
cat >count.sql <<S
SET 'table.exec.state.ttl' = '6 s';
CREATE TABLE clicks (id INT, seen AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json', 'source.monitor-interval' = '1 s');
CREATE TABLE customers (id INT, tier STRING) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = 'customers', 'username' = 'postgres');
CREATE TABLE counts (tier STRING, n BIGINT) WITH ('connector' = 'filesystem', 'path' = 'out', 'format' = 'debezium-json');
INSERT INTO counts SELECT c.tier, COUNT(*) FROM clicks AS k JOIN customers FOR SYSTEM_TIME AS OF k.seen AS c ON c.id = k.id GROUP BY c.tier;
S
"$R" submit count.sql --name p --parallelism 1 --epoch 1s >said 2>&1 || broken "$(<said)"
(for n in $(seq 1000); do [ -e enough ] && break; echo "{\"id\":$n}" >>in/a.json; sleep 0.2; done) & STARTED+=($!); feeder=$!
counts() { cat out/* 2>/dev/null | jq -r '.after.n // empty'; }
within 60 has_lines 20 || broken "no output"
sleep 3; (($(counts | grep -cx 1) == 1)) || broken "the count began again before the lock"
if [ -n "${CONTROL:-}" ]; then sleep 15; else sql "BEGIN; LOCK TABLE customers; SELECT pg_sleep(15); COMMIT" >/dev/null || broken "no lock"; fi
sleep 4; touch enough; wait "$feeder"; rows=$(wc -l <in/a.json)
counted() { [ "$(counts | tail -n 1)" = "$rows" ]; }
within 15 counted && right "$rows rows were counted"
wrong "of $rows rows, never over a second apart, the last count is $(counts | tail -n 1). The count began $(counts | grep -cx 1) times, in attempt $("$R" status p --json | jq .attempt)"
