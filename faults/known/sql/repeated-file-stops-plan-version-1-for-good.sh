#!/usr/bin/env bash
# A connector has sent its changes again, in a second file that takes more than an epoch to read. The files do sort by time, and
# the last change of each key is its latest. With CONTROL=1 the plan version is 2.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

mkdir t
awk 'BEGIN { for (i = 0; i < 150000; i++) printf "{\"op\":\"u\",\"before\":{\"id\":%d},\"after\":{\"id\":%d,\"g\":0,\"v\":%d},\"ts_ms\":1700000%06d}\n", i % 1000, i % 1000, i, i }' | tee t/1.json >t/2.json
echo "SET 'reprise.plan-version' = '$((1 + ${CONTROL:-0}))'; $(changes t) $(changes o) INSERT INTO o SELECT * FROM t;" >s.sql
up 1
timeout 60 "$R" submit s.sql --name s --parallelism 2 --epoch 100ms --wait >said 2>&1 && right "the script ends"
"$R" status s | grep -q 'do not sort by time' && wrong "the script is stuck: $("$R" status s | grep -m1 -o 'the files of.*' | cut -c1-120)"
broken "$(<said)"
