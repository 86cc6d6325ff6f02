#!/usr/bin/env bash
# A key column rounds 1.01 to 1.0. The bug lets an offer with that size through, and the fix drops it.
# Right: after `repair --apply` the row has its earlier price, or the repair exits with 3. With CONTROL=1 both offers have one size.
source "$(dirname "$0")/../lib.sh"
source "$HERE/prices.sh"
script TRUE >bug.sql; script 'cents > 0' >fix.sql
"$R" submit bug.sql --name p --epoch 500ms --parallelism 1 >said 2>&1 || broken "$(<said)"
offer 1.00 20; offer "$([ -z "${CONTROL:-}" ] && echo 1.01 || echo 1.00)" -1
"$R" repair p --code fix.sql --from-epoch 1 --apply -o mended >said 2>&1; code=$?
[ $code = 3 ] && right "the repair left the key"
[ $code = 0 ] && "$R" stop p >said 2>&1 || broken "$(<said)"
costs 20 && right "the row has its earlier price"
wrong "the repair exited with 0, and the table has $(sql 'SELECT count(*) FROM prices') rows"
