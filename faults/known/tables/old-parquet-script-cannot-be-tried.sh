#!/usr/bin/env bash
# A script of 0.5.0 reads an ordinary STRING column of a Parquet folder. A fix changes only a number.
# Right: try shows the difference. With CONTROL=1 the column is an INT.
# Marks: release-0.5.0
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
NOW=$R; R=$REPRISE_050; up 1 --memory 128m; if triggered; then type=STRING value="'in transit'"; else type=INT value=7; fi
T="CREATE TABLE t (id INT, status $type) $(folder in parquet);"
echo "$T INSERT INTO t VALUES (1, $value);" >w.sql; run submit w.sql --name w --parallelism 1 --wait
script() { echo "$T CREATE TABLE o (id INT, status $type) $(folder out json); INSERT INTO o SELECT id + $1, status FROM t;"; }
script 1 >p.sql; script 2 >fix.sql; run submit p.sql --name p --parallelism 1 --wait; R=$NOW
ask try p --code fix.sql; [ $code = 1 ] && right "try shows the difference"
ask try p --code fix.sql --in "t=$D/in?format=parquet" # As it advises.
wrong "try can't verify it, and exits with $code after its advice"
