#!/usr/bin/env bash
# Each of two scripts copies one group of a change stream to the same table. An update's old row has only its key, and no row
# changes its group. With CONTROL=1 old rows are whole.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres
sql "CREATE TABLE o (id int PRIMARY KEY, v int)"
mkdir t
for id in 1 2; do
  [ -n "${CONTROL:-}" ] && old=$(row $id $id 0) || old="{\"id\":$id}"
  change u "$old" "$(row $id $id 1)" $id
done >t/1.json
up 1
for g in 1 2; do echo "$(changes t) $(table o o) INSERT INTO o SELECT id, v FROM t WHERE g = $g;" >s$g.sql; run s$g; done
[ "$(rows o)" = "1=1 2=1" ] && right "the table has both rows"
wrong "the table has [$(rows o)], where 1=1 2=1 is right"
