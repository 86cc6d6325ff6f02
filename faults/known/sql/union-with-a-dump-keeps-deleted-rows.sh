#!/usr/bin/env bash
# History and then live, as the guide writes it: a dump, UNION ALL a keyed change stream that waits for it, into a keyed table.
# Live, row 1 is updated and then deleted, row 2 is deleted, and row 3 is updated.
# Right: only 3=31 is left. With CONTROL=1 the change stream has no PRIMARY KEY.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres; sql "CREATE TABLE o (id int PRIMARY KEY, v int)"
mkdir dump live; for id in 1 2 3; do row $id 1 ${id}0; done >dump/a.json
{ change u "$(row 1 1 10)" "$(row 1 1 11)" 1; change d "$(row 1 1 11)" null 2
  change d "$(row 2 1 20)" null 3; change u "$(row 3 1 30)" "$(row 3 1 31)" 4; } >live/a.json
echo "CREATE TABLE dump (id INT, g INT, v INT) WITH ('connector' = 'filesystem', 'path' = '$D/dump', 'format' = 'json');
  $(changes live ", 'scan.after' = 'dump'" | sed "${CONTROL:+s/ PRIMARY KEY NOT ENFORCED//}") $(table o o)
  INSERT INTO o SELECT id, v FROM dump UNION ALL SELECT id, v FROM live;" >s.sql
up 2; run s
[ "$(rows o)" = 3=31 ] && right "the deleted rows have gone"
wrong "the table has $(rows o), and not just 3=31"
