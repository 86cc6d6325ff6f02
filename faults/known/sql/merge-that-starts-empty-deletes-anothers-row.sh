#!/usr/bin/env bash
# One INSERT writes a row for each sign-up. Another marks the users that have only one event. The script moves from plan version 2 to 3, and half of 2,000 users get a second event.
# Right: all keep a row, since the first INSERT still gives it, or else the upgrade is refused. With CONTROL=1 it begins at version 3.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres; sql "CREATE TABLE o (id int PRIMARY KEY, v int)"; mkdir ev; printf '{"id":%d,"signup":true}\n' $(seq 2000) >ev/a.json
script() { echo "SET 'reprise.plan-version' = '$1'; $(table o o)
  CREATE TABLE ev (id INT, signup BOOLEAN) WITH ('connector' = 'filesystem', 'path' = '$D/ev', 'format' = 'json', 'source.monitor-interval' = '200ms');
  EXECUTE STATEMENT SET BEGIN
    INSERT INTO o SELECT id, 0 FROM ev WHERE signup;
    INSERT INTO o SELECT id, 1 FROM ev GROUP BY id HAVING COUNT(*) = 1;
  END;" >s.sql; }
has() { [ "$(sql "SELECT count(*) FROM o WHERE $2")" = "$1" ]; }
up 1; script $([ "${CONTROL:-}" = 1 ] && echo 3 || echo 2)
"$R" submit s.sql --name s --parallelism 2 --epoch 500ms >said 2>&1 && within 60 has 2000 true || broken "$(<said)"
script 3; "$R" upgrade s s.sql >said 2>&1 || { grep -q merge said && right "$(<said)"; broken "$(<said)"; }
{ printf '{"id":%d,"signup":false}\n' $(seq 1000); echo '{"id":0,"signup":true}'; } >>ev/a.json
within 60 has 1 'id = 0' || broken "no later row"; sleep 2
has 2000 'id > 0' && right "every user has a row"
wrong "the table has $(sql 'SELECT count(*) FROM o WHERE id > 0') of 2000 users"
