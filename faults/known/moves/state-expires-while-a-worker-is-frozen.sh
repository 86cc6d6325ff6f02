#!/usr/bin/env bash
# A script counts eight keys, which each get five rows a second, and its state lasts 3 s. The node that does not lead it is frozen for 4 s, too briefly to be given up.
# Right: no count begins again, since the clock stands while a task can't run. CONTROL=1 freezes nothing. LEADER=1 freezes the leader instead.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >count.sql <<'S'
SET 'table.exec.state.ttl' = '3 s';
CREATE TABLE clicks (k INT) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json', 'source.monitor-interval' = '1 s');
CREATE TABLE counts (k INT, n BIGINT) WITH ('connector' = 'filesystem', 'path' = 'out', 'format' = 'debezium-json');
INSERT INTO counts SELECT k, COUNT(*) FROM clicks GROUP BY k;
S
up 2 --memory 128m; mkdir in; touch in/a.json
"$R" submit count.sql --name p --parallelism 2 --epoch 1s >said 2>&1 || broken "$(<said)"
(for _ in $(seq 1000); do [ -e enough ] && break; printf '{"k":%d}\n' {1..8} >>in/a.json; sleep 0.2; done) & STARTED+=($!); feeder=$!
status() { "$R" status p --json | jq -r "$1"; }
starts() { cat out/* | jq -r '.after.n // empty' | grep -cx 1; }
within 60 has_lines 200 || broken "no output"
file=$(grep $([ -n "${LEADER:-}" ] && echo -l || echo -L) -F "$(status .leader)" c/node-*/address); node=$(<"${file%address}pid")
(($(starts) == 8)) || broken "a count began again before the freeze"
[ -n "${CONTROL:-}" ] || kill -STOP "$node"
sleep 4; kill -CONT "$node"
sleep 8; touch enough; wait "$feeder"; sleep 3
"$R" stop p >said 2>&1 || broken "$(<said)"
(($(starts) == 8)) && right "each count began once, in $(status .attempt) attempts"
wrong "8 keys, whose rows were never over a second apart, began their counts $(starts) times, in attempt $(status .attempt)"
