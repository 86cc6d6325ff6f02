#!/usr/bin/env bash
# Marks: release-0.5.0
# At level 5, this release's command submits a script. The cluster is on 0.5.0 ($REPRISE_050), as after a rollback, whose command upgrades it.
# Right: that works, as commands of either release do until the level is raised. With CONTROL=1, 0.5.0 submits it too.
source "$(dirname "$0")/../lib.sh"
source "$HERE/../admitted/common.sh"
OLD=${REPRISE_050:-}; [ -x "$OLD" ] || broken "REPRISE_050 must be the command of 0.5.0"
cat >q.sql <<SQL
CREATE TABLE i (k INT) WITH ('connector'='filesystem','path'='$D/in','format'='json','source.monitor-interval'='1s');
CREATE TABLE o (k INT, n BIGINT) WITH ('connector'='filesystem','path'='$D/out','format'='debezium-json');
INSERT INTO o SELECT k, COUNT(*) FROM i GROUP BY k;
SQL
R=$OLD up 1 --memory 128m; echo '{"k":1}' | arrive a
[ -z "${CONTROL:-}" ] || R=$OLD
submit q.sql --parallelism 1
within 60 has_lines 1 || broken "no first output"
"$OLD" upgrade p q.sql >said 2>&1 && right "0.5.0 upgraded it"
wrong "0.5.0's upgrade exits $?: $(head -n 3 said)"
