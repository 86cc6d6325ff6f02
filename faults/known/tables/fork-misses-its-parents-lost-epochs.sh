#!/usr/bin/env bash
# A fork replaces its cancelled parent, in the same table. The database fails over to a standby that lacks the parent's last epoch.
# Right: the output stops. With CONTROL=1 the parent is stopped and resumed, and does stop.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; source "$HERE/standby.sh"
losable_table; up 1 --memory 128m; copying o >p.sql
send 1 1; run submit p.sql --name p --epoch 1s --parallelism 1 --out "$url"; within 40 is "1|1" || broken "no row"
fall_behind; send 2 2; within 40 is "1|1 2|2" || broken "no second row"; run stop p
if triggered; then name=q; run cancel p; run fork p q --out "$url"; else name=p; run resume p; fi
sleep 3; lose; sleep 12; send 3 3
over() { [[ $(now) == *3\|3 ]] || problem $name | grep -q lost-until; }; within 60 over || broken "$(problem $name)"
problem $name | grep -q lost-until && right "the output stopped"
wrong "expected a stop; got $(now), and the problem is '$(problem $name)'"
