#!/usr/bin/env bash
# A bounded script copies some rows of a folder of changes to a table, and finishes. A second then copies the others.
# No row moves between them, so the second should run. With CONTROL=1 the first is not run.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres; sql "CREATE TABLE o (id int PRIMARY KEY, v int)"
mkdir t; { change c null "$(row 1 1 1)" 1; change c null "$(row 2 2 2)" 2; } >t/1.json
for g in 1 2; do echo "$(changes t) $(table o o) INSERT INTO o SELECT id, v FROM t WHERE g = $g;" >s$g.sql; done
up 1; [ -n "${CONTROL:-}" ] || run s1
timeout 120 "$R" submit s2.sql --name s2 --wait >said 2>&1 && right "the table has $(rows o)"
grep -q sink.shared said && wrong "$(<said)"
broken "$(<said)"
