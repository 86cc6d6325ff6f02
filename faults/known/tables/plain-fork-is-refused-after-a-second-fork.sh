#!/usr/bin/env bash
# Fork q writes its parent's table and is cancelled. Fork r takes its place, with a rewind. A plain fork then carries on from r's last commit.
# Right: it "repeats nothing, and so needs neither" option (upgrades.md). With CONTROL=1 there is no q.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 128m; must "CREATE TABLE one (id int PRIMARY KEY, v int)"; ALL="SELECT id FROM one ORDER BY 1"
copying one >p.sql; send 1 1; run submit p.sql --name p --epoch 1s --parallelism 1; await "$ALL" 1; run cancel p; send 2 1
if triggered; then run fork p q; await "$ALL" "1 2"; run cancel q; fi
run fork p r --republish --tables rewind; send 3 1; await "$ALL" "1 2 3"; run stop r; run cancel r
ask fork r s; [ $code = 0 ] && right "it goes on"; wrong "it is refused"
