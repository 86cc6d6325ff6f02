#!/usr/bin/env bash
# A temporal join takes its versions from a folder of changes, with the watermark on a column of theirs.
# part-10 deletes the row that part-9 made, but is read first. CONTROL=1 calls the older file part-09.
source "$(dirname "$0")/../lib.sh"; source "$HERE/../tables/common.sh"
triggered && older=part-9 || older=part-09
echo '{"op":"c","after":{"k":1,"v":5,"ms":1000},"ts_ms":1000}' | put rates/$older.json
put rates/part-10.json <<JSON
{"op":"d","before":{"k":1,"v":5,"ms":1000},"ts_ms":2000}
{"op":"c","after":{"k":2,"v":6,"ms":3000},"ts_ms":3000}
JSON
echo '{"k":1,"ms":9000}' | put orders/a.json
TIME="ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts - INTERVAL '1' HOUR"
cat >p.sql <<SQL
CREATE TABLE rates (k INT PRIMARY KEY NOT ENFORCED, v INT, ms BIGINT, $TIME) $(folder rates debezium-json);
CREATE TABLE orders (k INT, ms BIGINT, $TIME) $(folder orders json);
CREATE TABLE o (k INT, v INT) $(folder out json);
INSERT INTO o SELECT o.k, r.v FROM orders o LEFT JOIN rates FOR SYSTEM_TIME AS OF o.ts r ON o.k = r.k;
SQL
if ! timeout 120 "$R" sql p.sql >log 2>&1; then
  grep -q "files of rates do not sort by time" log || broken "reprise sql: $(cat log)"
  triggered || wrong "it stops though the files are in order"
  [ -z "$(shown out)" ] || wrong "it stops, but has written $(shown out)"
  right "it stops, and says what to change"
fi
found=$(shown out | jq .v)
[ "$found" = null ] && right "the order finds no rate"
wrong "the order finds the deleted rate $found"
