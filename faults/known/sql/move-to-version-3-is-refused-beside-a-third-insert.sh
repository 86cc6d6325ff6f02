#!/usr/bin/env bash
# A script of plan version 2 filters one change stream twice into table o, and once into c. It is moved to version 3, which keeps rows that move between o's filters.
# The upgrade should pass with the options that it asks for. With CONTROL=1 there is no INSERT into c.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/sql.sh"
start_postgres
for t in o c; do sql "CREATE TABLE $t (id int PRIMARY KEY, v int)"; done
mkdir t; for i in 1 2; do change c null "$(row $i $i 0)" $i; done >t/1.json
[ -n "${CONTROL:-}" ] || third='INSERT INTO c SELECT id, v FROM t WHERE g = 1;'
echo "SET 'reprise.plan-version' = '2'; $(changes t ", 'source.monitor-interval' = '1s'") $(table o o) $(table c c) EXECUTE STATEMENT SET BEGIN ${third:-}
  INSERT INTO o SELECT id, v FROM t WHERE g = 1; INSERT INTO o SELECT id, v * 10 FROM t WHERE g = 2; END;" >s.sql
up 1; "$R" submit s.sql --name s --parallelism 2 --epoch 500ms >said 2>&1 || broken "$(<said)"
has() { [ "$(rows o)" = "$1" ]; }; within 60 has "1=0 2=0" || broken "no output"
sed -i "s/version' = '2'/version' = '3'/" s.sql; drops=
for _ in 1 2 3 4; do
  "$R" upgrade s s.sql $drops >said 2>&1 && right "it is upgraded with$drops"
  more=$(grep -oE -- '--(drop|keep-state) [a-z0-9-]+' said | tail -n 1 | grep .) || break; drops="$drops $more"
done
wrong "$(head -c 300 said)"
