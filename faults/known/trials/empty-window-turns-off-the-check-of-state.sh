#!/usr/bin/env bash
# A script is tried with two sums in the other order, from within an open window. It also gives another size to a second window, which is empty.
# Right: `try` can't verify that, and writes no corrections. With CONTROL=1 the second window keeps its size.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; source "$HERE/totals.sh"
refunds() { echo "INSERT INTO refunds SELECT /*+ NAME('refunded') */ COUNT(*) FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '$1' HOUR)) WHERE net < 0 GROUP BY shop, window_start, window_end;"; }
script "$SUMS" "" "$(refunds 2)" >v1.sql; script 'SUM(tax) AS tax, SUM(net) AS net' "" "$(refunds "$(triggered && echo 3 || echo 2)")" >v2.sql; two_orders; run cancel p
ask try p --code v2.sql --from-epoch $next --corrections c.jsonl
ask repair p --code v2.sql --from-epoch $next -o m
[ -s c.jsonl ] || right "there are no corrections"
wrong "repair exits with $code, and the right row is 'corrected' to $(jq -r 'select(.action == "add") | .line' c.jsonl)"
