#!/usr/bin/env bash
# One file has, for each of 3,000 parcels, a scan and then a delivery. One INSERT writes each parcel's last scan to a table, and another its last delivery.
# Each has a HAVING, so they are merged.
# The row whose record was read last should win, so every parcel should end as delivered. With CONTROL=1 the script is at plan version 2.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres; sql "CREATE TABLE o (id int PRIMARY KEY, v int)"
mkdir ev; for id in $(seq 3000); do printf '{"id":%d,"v":%d}\n' "$id" 1 "$id" 2; done >ev/a.json
last() { echo "SELECT id, MAX(v) FROM $2 WHERE v = $1 GROUP BY id HAVING COUNT(*) < 9"; }
echo "${CONTROL:+SET 'reprise.plan-version' = '2';}
  CREATE TABLE ev (id INT, v INT) WITH ('connector' = 'filesystem', 'path' = '$D/ev', 'format' = 'json'); $(table o o)
  EXECUTE STATEMENT SET BEGIN INSERT INTO o $(last 1 '(SELECT id, v, COUNT(*) FROM ev GROUP BY id, v)'); INSERT INTO o $(last 2 ev); END;" >s.sql
up 2; run s
delivered=$(sql "SELECT count(*) FROM o WHERE v = 2")
((delivered == 3000)) && right "every parcel is delivered"
wrong "only $delivered of 3000 parcels are delivered, and the others have their earlier row"
