#!/usr/bin/env bash
# The parent's URL has a lost-until for an epoch that it has passed, as after an earlier failover. A plain fork inherits the URL, and numbers its epochs from 1.
# The table then loses an epoch of the fork's. Right: the output stops. With CONTROL=1 the URL has no lost-until.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; source "$HERE/standby.sh"
losable_table; up 1 --memory 128m; copying o >p.sql
send 1 1; run submit p.sql --name p --epoch 200ms --parallelism 1 --out "$url"; within 60 is "1|1" || broken "no row"
within 90 eval '(($(field epoch) > 50))' || broken "too few epochs"
! triggered || run upgrade p --out "$url&lost-until=50" --redirect o
send 2 2; within 60 is "1|1 2|2" || broken "no second row"; run stop p; run cancel p; run fork p q --epoch 2s
send 3 3; within 60 is "1|1 2|2 3|3" || broken "no third row"
fall_behind; send 4 4; within 60 is "1|1 2|2 3|3 4|4" || broken "no fourth row"; sleep 3; lose; send 5 5
over() { [[ $(now) == *5\|5 ]] || problem q | grep -q lost-until; }; within 60 over || broken "$(problem q)"
problem q | grep -q 'had confirmed' && right "the output stopped"
wrong "expected a stop; got $(now), and the problem is '$(problem q)'"
