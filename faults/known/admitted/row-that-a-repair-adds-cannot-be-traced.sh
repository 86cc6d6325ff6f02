#!/usr/bin/env bash
# The bug drops an offer, and `repair --apply` writes its row.
# Right: that row can be traced by its reprise_id. With CONTROL=1, the bug drops nothing.
source "$(dirname "$0")/../lib.sh"
source "$HERE/prices.sh"
script "$([ -z "${CONTROL:-}" ] && echo 'size < 2' || echo 'size < 3')" >bug.sql; script TRUE >fix.sql
echo '{"size":2,"cents":20}' >in/a; echo '{"size":1,"cents":10}' >>in/a
"$R" submit bug.sql --name p --epoch 500ms --parallelism 1 >said 2>&1 || broken "$(<said)"
id_of() { sql "SELECT reprise_id FROM prices WHERE size = $1" | grep .; }
within 60 id_of 1 >/dev/null || broken "no row"
"$R" repair p --code fix.sql --from-epoch 1 --apply -o mended >said 2>&1 && within 60 id_of 2 >/dev/null || broken "$(<said)"
"$R" trace p "$(id_of 2)" >said 2>&1 && right "the row is traced"
wrong "trace exits with $?: $(<said)"
