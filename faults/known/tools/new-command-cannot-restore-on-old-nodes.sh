#!/usr/bin/env bash
# Nodes of 0.6.0 run on a restored backup. The pipeline's table has not been written since the backup, so it needs no choice.
# Commands of either release work until the level is raised, so this release's `restore` should let it go on. With CONTROL=1 the command is that of 0.6.0.
# Marks: release-0.6.0
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
[ -x "${REPRISE_060:-}" ] || broken "set REPRISE_060"
[ -n "${CONTROL:-}" ] && command=$REPRISE_060 || command=$R
R=$REPRISE_060; start_postgres; mkdir in; up 1 --memory 128m
sql 'CREATE TABLE totals (k text PRIMARY KEY, n bigint)'
cat >totals.sql <<SQL
CREATE TABLE events (k STRING) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json', 'source.monitor-interval' = '1s');
CREATE TABLE totals (k STRING PRIMARY KEY NOT ENFORCED, n BIGINT) WITH (
  'connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = 'totals', 'username' = 'postgres');
INSERT INTO totals SELECT k, COUNT(*) FROM events GROUP BY k;
SQL
echo '{"k":"a"}' >in/a.jsonl
"$R" submit totals.sql --name p --epoch 1s --parallelism 1 >/dev/null || broken "no submit"
settle p 1; "$R" backup backup >backup.log 2>&1 || broken "no backup"
"$R" cluster down --dir c >/dev/null && rm -r c/store && "$R" restore --from backup >/dev/null 2>&1 && up 1 || broken "no copy"
"$command" restore --inputs-whole >restore.log 2>&1 && right "the pipeline goes on"
wrong "the restore is refused: $(head -2 restore.log)"
