#!/usr/bin/env bash
# Release 0.5.0 starts a pipeline after a backup, and it writes a row to a table. This release restores the backup, and applies the pipeline's file.
# Right: apply refuses, or the row stays single. CONTROL=1 has this release throughout.
# Marks: release-0.5.0
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
NEW=$R
[ -n "${CONTROL:-}" ] || R=${REPRISE_050:-}
[ -x "$R" ] || broken "REPRISE_050 is not set"
start_postgres; up 1 --memory 128m
sql 'CREATE TABLE o (id int, v int)'; write_script 'id INT, v INT'
printf '%s\n' 'name: p' 'code: p.sql' 'parallelism: 1' 'epoch: 1s' >p.yaml
echo '{"id":1,"v":1}' | arrive a.json
run backup "$D/backup"; run apply p.yaml
within 40 gives 'SELECT count(*) FROM o' 1 || broken "no output"
R=$NEW; lose_store; up 1 --memory 128m
if ! "$R" apply p.yaml >said 2>&1; then
  grep -q -- --republish said && right "apply refused: $(<said)"
  broken "no apply: $(<said)"
fi
within 20 gives 'SELECT count(*) FROM o' 2 && wrong "the row was published twice"
right "the row stays single"
