#!/usr/bin/env bash
# A script copies prices to a table that was empty at first. An upgrade lists the two columns of its key in another order, and also
# brings a bug that lets a price of 0 through. `repair --apply` from that upgrade on must put the earlier price back, which a listed
# capture has, or else say that it can't. With CONTROL=1 the upgrade leaves the columns in their order.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
start_postgres
up 1
sql "CREATE TABLE prices (shop text, item text, cents bigint, PRIMARY KEY (shop, item))"
script() {
  followed quotes 'shop STRING, item STRING, cents BIGINT'
  in_postgres prices "$1 STRING, $2 STRING, cents BIGINT, PRIMARY KEY ($1, $2) NOT ENFORCED"
  echo "INSERT INTO prices SELECT $1, $2, cents FROM quotes WHERE cents $3 0;"
}
if triggered; then key='item shop'; else key='shop item'; fi
script shop item '>' >first.sql; script $key '>=' >bug.sql; script $key '>' >fix.sql
quote() {
  echo "{\"shop\":\"york\",\"item\":\"$1\",\"cents\":$2}" >>quotes/lines.jsonl
  within 30 gives "SELECT cents FROM prices WHERE item = '$1'" "$2" || broken "the price of $1 was not published"
}
submit first.sql prices
quote tea 250
within 20 listed prices 250 || broken "no capture"
epoch=${ID##*.e}; epoch=${epoch%%.*}
"$R" upgrade prices bug.sql >upgrade.log 2>&1 || broken "upgrade: $(<upgrade.log)"
quote tea 0

"$R" repair prices --code fix.sql --from-epoch $((epoch + 1)) --apply -o mended >repair.log 2>&1 || right "the repair did not claim success: $(tail -n 1 repair.log)"
quote milk 90
gives "SELECT cents FROM prices WHERE item = 'tea'" 250 ||
  wrong "the table has $(sql 'TABLE prices' | xargs), and no tea at 250. The repair exited with 0, and said: $(grep 'right value' repair.log)"
right "tea costs 250 again"
