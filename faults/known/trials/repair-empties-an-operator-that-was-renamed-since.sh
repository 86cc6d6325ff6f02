#!/usr/bin/env bash
# While no window is open, an upgrade renames the window's operator and adds --drop, as Reprise advises. Every published row is right.
# `repair --code v2.sql --apply` then starts in an open window of version 1, whose state `upgrade` would refuse to lose.
# Right: it refuses (trials.md: such a change "can be tried only from an epoch before the operator had state"), or changes no row. With CONTROL=1 it starts at epoch 1.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; source "$HERE/totals.sh"
script "$SUMS" "/*+ NAME('hours') */" >v1.sql; script "$SUMS" "/*+ NAME('other') */" >v2.sql; two_orders; triggered || next=1
run upgrade p v2.sql --drop hours-window
order hull 12:10; order tick 13:30; await 'SELECT count(*) FROM totals' 2; run stop p
ask repair p --code v2.sql --from-epoch $next --apply -o mended; tail -n +7 said; run stop p
gives "SELECT net, tax FROM totals WHERE shop = 'york'" '200|40' && right "repair exits with $code, and the row stays right"
wrong "repair exits with $code, and has changed york|200|40 to $(sql "SELECT * FROM totals WHERE shop = 'york'")"
