#!/usr/bin/env bash
# A script keeps two columns of one PostgreSQL table up to date, each by an INSERT of its own. One sum is wrong. After `repair --apply`,
# the row must be as a real run of the fix leaves it, or else the repair must refuse.
# With CONTROL=1 the wrong column, and not the right one, is the last to be written before the repair.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
start_postgres
up 1
sql "CREATE TABLE customers (id text PRIMARY KEY, spent bigint, visits bigint)"
script() {
  followed payments 'customer STRING, cents BIGINT'
  followed clicks 'customer STRING'
  in_postgres spending 'id STRING PRIMARY KEY NOT ENFORCED, spent BIGINT' customers
  in_postgres visiting 'id STRING PRIMARY KEY NOT ENFORCED, visits BIGINT' customers
  echo "INSERT INTO spending SELECT customer, SUM(cents) * $1 FROM payments GROUP BY customer;"
  echo "INSERT INTO visiting SELECT customer, COUNT(*) FROM clicks GROUP BY customer;"
}
script 100 >bug.sql; script 1 >fix.sql
submit bug.sql profile
pay() { echo "{\"customer\":\"$1\",\"cents\":5}" >>payments/lines.jsonl; within 30 gives "SELECT count(spent) FROM customers WHERE id = '$1'" 1 || broken "no payment"; }
click() { echo '{"customer":"ann"}' >>clicks/lines.jsonl; within 30 gives 'SELECT count(visits) FROM customers' 1 || broken "no click"; }
if triggered; then pay ann; click; else click; pay ann; fi

"$R" repair profile --code fix.sql --from-epoch 1 --apply -o mended >repair.log 2>&1 || right "the repair did not claim success: $(tail -n 1 repair.log)"
pay bob
row=$(sql "SELECT spent, visits FROM customers WHERE id = 'ann'")
[ "$row" = '5|1' ] || wrong "Ann's row is $row, and not 5|1. The repair exited with 0, and said: $(grep 'right value' repair.log)"
right "Ann's row is $row"
