#!/usr/bin/env bash
# A script at plan version 1 reads a CSV file with a header.
# Right: the header is no row, or the script stops. With CONTROL=1 the script has plan version 2.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
printf 'id,name\n1,ann\n' | put in/a.csv
expect "SET 'reprise.plan-version' = '$(pick 1 2)'; CREATE TABLE t (id STRING, name STRING) $(table in csv); SELECT COUNT(*) FROM t" '[1]' 'header'
