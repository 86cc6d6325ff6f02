#!/usr/bin/env bash
# A running script writes totals to a keyed table. An upgrade adds an INSERT of other keys from the same input.
# It should pass, as on 0.7.0. With CONTROL=1 both INSERTs are there from the start, and a constant changes.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
start_postgres; sql "CREATE TABLE o (id int PRIMARY KEY, v int)"; mkdir ev; echo '{"id":1}' >ev/a.json
script() { echo "CREATE TABLE ev (id INT) WITH ('connector' = 'filesystem', 'path' = '$D/ev', 'format' = 'json', 'source.monitor-interval' = '200ms'); $(table o o)
  EXECUTE STATEMENT SET BEGIN INSERT INTO o SELECT id, CAST(COUNT(*) AS INT) FROM ev WHERE id < 100 GROUP BY id HAVING COUNT(*) < 5; $1 END;" >s.sql; }
other() { echo "INSERT INTO o SELECT id, $1 FROM ev WHERE id >= 100;"; }
up 1; script "$([ "${CONTROL:-}" != 1 ] || other 9)"
has() { [ "$(rows o)" = "$1" ]; }
"$R" submit s.sql --name s --parallelism 1 --epoch 500ms >said 2>&1 && within 60 has 1=1 || broken "$(<said)"
script "$(other 0)"; "$R" upgrade s s.sql >said 2>&1 && right "it passes"
grep -q merge said || broken "$(<said)"
wrong "$(<said)"
