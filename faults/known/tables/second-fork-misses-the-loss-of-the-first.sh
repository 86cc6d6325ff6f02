#!/usr/bin/env bash
# Fork q carries on from its parent, and a plain fork r carries on from q. A failover takes the table back to just before q's start.
# Right: r stops, as the table lacks rows that it inherits. With HOW= q goes back, and is no plain fork. With CONTROL=1 the table loses nothing.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; source "$HERE/standby.sh"
HOW=${HOW-plain}
losable_table; up 1 --memory 128m; copying o >p.sql
send 1 1; run submit p.sql --name p --epoch 1s --parallelism 1 --out "$url"; within 60 is "1|1" || broken "no row"
fall_behind; from=
if [ -z "${HOW:-}" ]; then from="--from-epoch $(next_epoch) --republish"; send 2 2; within 60 is "1|1 2|2" || broken "no second row"; fi
run stop p; run cancel p; run fork p q $from; [ -n "$from" ] || send 2 2
send 3 3; within 60 is "1|1 2|2 3|3" || broken "no third row"; run stop q; run cancel q; run fork q r
! triggered || lose; send 4 4
over() { [[ $(now) == *4\|4 ]] || problem r | grep -q lost-until; }; within 60 over || broken "$(problem r)"
problem r | grep -q 'had confirmed' && right "the output stopped"
is "1|1 2|2 3|3 4|4" && right "the table has every row"
wrong "expected a stop; got $(now), and the problem is '$(problem r)'"
