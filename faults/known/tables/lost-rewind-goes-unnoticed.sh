#!/usr/bin/env bash
# A step back with a fix deletes a wrong row. The database then fails over to a standby that lacks that deletion, before the next row comes.
# Right: the row stays deleted, or the output stops. With CONTROL=1 the standby has the deletion.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; source "$HERE/standby.sh"
losable_table; up 1 --memory 128m; copying o >p.sql; copying o "WHERE v > 0" >fixed.sql
send 1 1; run submit p.sql --name p --epoch 1s --parallelism 1 --out "$url"; within 40 is "1|1" || broken "no row"
from=$(next_epoch); sleep 2; send 2 -1; within 40 is "1|1 2|-1" || broken "no wrong row"; sleep 3
! triggered || fall_behind
run upgrade p fixed.sql --from-epoch $from --republish --out "$url"; within 20 is "1|1" || broken "no rewind"
triggered || fall_behind
lose; sleep 12; send 3 3
over() { [[ $(now) == *3\|3 ]] || problem | grep -q lost-until; }; within 60 over || broken "$(problem)"
problem | grep -q lost-until && right "the output stopped"
is "1|1 3|3" && right "the wrong row stays deleted"
wrong "expected 1|1 3|3 or a stop; got $(now), and the problem is '$(problem)'"
