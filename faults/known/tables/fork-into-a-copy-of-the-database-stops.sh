#!/usr/bin/env bash
# The database is copied, as for staging or a move. A fork writes the copy, from the very epoch at which that was made, while the parent runs on in the original.
# Right: the fork makes every later row, since the copy lacks nothing that it inherits. With CONTROL=1 the parent writes nothing after the copy.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 128m; must "CREATE TABLE one (id int PRIMARY KEY, v int)"; ALL="TABLE one ORDER BY 1"
copying one >p.sql; send 1 10; run submit p.sql --name p --epoch 1s --parallelism 1; await "$ALL" "1|10"; next=$(next_epoch)
must "CREATE DATABASE staging"; "$PG_BIN/pg_dump" | "$PG_BIN/psql" -Xq staging >/dev/null
if triggered; then send 2 20; await "$ALL" "1|10 2|20"; from="--from-epoch $next"; else run stop p; send 2 20; fi
run fork p q $from --republish --out "o=postgres://127.0.0.1:$PGPORT/staging/one?user=postgres"; export PGDATABASE=staging
over() { gives "$ALL" "1|10 2|20" || problem q | grep -q lost-until; }; within 60 over
gives "$ALL" "1|10 2|20" && right "the fork fills the copy"
wrong "the copy has $(rows "$ALL"): $(problem q)"
