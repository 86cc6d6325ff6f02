#!/usr/bin/env bash
# One operator starts a step back. While it makes its checks, which a lock on the table slows here, another runs `reprise stop`, which succeeds.
# Nobody runs `resume`, so the pipeline should stay stopped, or one of the commands should fail. With CONTROL=1 the stop comes just before the step back.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
start_postgres; mkdir in; up 1 --memory 128m
sql 'CREATE TABLE totals (k text PRIMARY KEY, n bigint)'
cat >totals.sql <<SQL
CREATE TABLE events (k STRING) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json', 'source.monitor-interval' = '1s');
CREATE TABLE totals (k STRING PRIMARY KEY NOT ENFORCED, n BIGINT) WITH (
  'connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = 'totals', 'username' = 'postgres');
INSERT INTO totals SELECT k, COUNT(*) FROM events GROUP BY k;
SQL
echo '{"k":"a"}' >in/a.jsonl
"$R" submit totals.sql --name p --epoch 1s --parallelism 1 >/dev/null || broken "no submit"
counted() { [ "$(sql 'SELECT n FROM totals')" = 1 ]; }
within 60 counted || broken "no row"

[ -z "${CONTROL:-}" ] || "$R" stop p >/dev/null || broken "no stop"
mkfifo lock; "$PG_BIN/psql" -Xq <lock >/dev/null & STARTED+=($!)
exec 7>lock; echo 'BEGIN; LOCK totals;' >&7
"$R" upgrade p --from-epoch 1 --republish >back.log 2>&1 7>&- & back=$!; STARTED+=($!)
waits() { [ "$(sql 'SELECT count(*) FROM pg_locks WHERE NOT granted')" != 0 ]; }
within 60 waits || broken "the step back does not read the table"
"$R" stop p >stop.log 2>&1 & stop=$!; STARTED+=($!)
is_stopping() { [ "$(field p state)" != RUNNING ]; }
within 15 is_stopping || broken "no stop"
echo 'COMMIT;' >&7; exec 7>&-
wait $stop || right "the stop fails: $(head -1 stop.log)"
wait $back || echo "the step back fails: $(head -1 back.log)"
state=$(field p state)
[ "$state" = STOPPED ] && right "the pipeline stays stopped"
wrong "stop succeeded with '$(head -1 stop.log)', nobody ran resume, and the pipeline is $state"
