#!/usr/bin/env bash
# A script copies a text with half a surrogate pair to a table in the format raw, which is SQL's text.
# Right: the event fails, as it does in csv (CONTROL=1).
source "$(dirname "$0")/../lib.sh"
problem() { "$R" status p --json | jq -r ".problem // empty"; }
up 1 --memory 128m; mkdir in; echo '{"s":"a\ud83d"}' >in/a
echo "CREATE TABLE i (s STRING) WITH ('connector' = 'filesystem', 'path' = '$D/in', 'format' = 'json');
  CREATE TABLE o (s STRING) WITH ('connector' = 'filesystem', 'path' = '$D/out', 'format' = '$([ "${CONTROL:-}" != 1 ] && echo raw || echo csv)');
  INSERT INTO o SELECT s FROM i;" >p.sql
"$R" submit p.sql --name p --parallelism 1 >/dev/null || broken "it was not submitted"
settled() { has_lines 1 || problem | grep -q surrogate; }; within 60 settled || broken "nothing happened"
has_lines 1 || right "$(problem)"
wrong "it published $(cat out/*)"
