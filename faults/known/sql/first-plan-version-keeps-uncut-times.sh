#!/usr/bin/env bash
# A script at plan version 1 reads a time with more digits than its column has.
# Right: the time is cut, or the script stops. With CONTROL=1 the script has plan version 2.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
printf '{"ts":"2027-01-01 00:00:00.%s"}\n' 100 200 | put in/a.json
expect "SET 'reprise.plan-version' = '$(pick 1 2)'; CREATE TABLE t (ts TIMESTAMP(0)) $(table in json); SELECT COUNT(DISTINCT ts) FROM t" '[1]' 'more digits'
