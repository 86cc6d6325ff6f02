#!/usr/bin/env bash
# A folder has a key's whole history: its creation in 9.json, and an update with only a key for its old row in 10.json.
# No row is from before the start, so a filter into a keyed table has nothing to ask. With CONTROL=1 the first file is 09.json.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres
sql "CREATE TABLE o (id int PRIMARY KEY, v int)"
mkdir t; { change c null "$(row 1 1 0)" 1; change c null "$(row 2 1 0)" 1; } >t/${CONTROL:+0}9.json
change u '{"id":1}' "$(row 1 2 1)" 2 >t/10.json
"$R" sql -e "$(changes t) $(table o o) INSERT INTO o SELECT id, v FROM t WHERE g = 1" >said 2>&1
[ "$(rows o)" = 2=0 ] && right "the table has $(rows o)"
grep -q sink.shared said && wrong "$(head -1 said)"
broken "$(<said)"
