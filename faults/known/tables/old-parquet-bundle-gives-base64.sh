#!/usr/bin/env bash
# Release 0.5.0 reads a Parquet file that has a column of bytes. A fix declares that column as STRING.
# Right: replay shows the text, or says that it can't verify the fix. With CONTROL=1 production is this release.
# Marks: release-0.5.0
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
NOW=$R; ! triggered || R=$REPRISE_050; up 1 --memory 128m
echo "CREATE TABLE t (id INT, depot BYTES) $(folder in parquet); INSERT INTO t VALUES (1, X'4C4453');" >w.sql; run submit w.sql --name w --parallelism 1 --wait
script() { echo "CREATE TABLE t (id INT$1) $(folder in parquet); CREATE TABLE o (id INT, s STRING) $(folder out json); INSERT INTO o SELECT id, $2 FROM t;"; }
script "" "'none'" >p.sql; script ", depot STRING" depot >fix.sql; run submit p.sql --name p --parallelism 1 --wait
run fetch p --chain "$("$R" find p --match none --json | jq -r .id)" -o b.bundle; R=$NOW
ask replay b.bundle --code fix.sql
grep -q TERT "$D/said" && wrong "the fix is replayed on Base64"
[ $code = 3 ] || grep -q LDS "$D/said" || broken "replay exits with $code"
right "the fix is not judged on Base64"
