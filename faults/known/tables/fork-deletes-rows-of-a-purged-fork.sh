#!/usr/bin/env bash
# A fork carries on from a cancelled pipeline, and reads a followed file, which is then deleted. It is cancelled and purged, and a second fork of the parent takes its place with --republish.
# Right: that is refused, as the first fork's rows could not be made again. With CONTROL=1 the file stays.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 128m; must "CREATE TABLE one (id int PRIMARY KEY, v int)"; ALL="TABLE one ORDER BY 1"
batch() { echo "{\"id\":$1,\"v\":${1}0}" | put in/$1.json; }
copying one >p.sql; batch 1; run submit p.sql --name p --epoch 1s --parallelism 1; await "$ALL" "1|10"; run cancel p
run fork p q; batch 2; await "$ALL" "1|10 2|20"; ! triggered || rm in/2.json; sleep 3; run cancel q; run purge q --all
ask fork p r --republish; grep -q 'made again' said && right "it tells of the lost input"
[ $code = 0 ] || ask fork p r --republish --tables rewind # As it advises.
[ $code = 0 ] || right "it is refused"
batch 3; await "SELECT max(id) FROM one" 3
within 5 gives "$ALL" "1|10 2|20 3|30" && right "the table has every row"
wrong "fork exits with 0, the table has only $(rows "$ALL"), and status says '$(problem r)'"
