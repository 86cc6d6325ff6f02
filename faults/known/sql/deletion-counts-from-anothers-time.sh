#!/usr/bin/env bash
# A version is deleted at second 50, as its change says, and the table's watermark is on its own column. A row of second 20 should find it.
# With CONTROL=1 the watermark is on the change's time.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
printf '%s\n' '{"op":"c","after":{"id":1,"ms":10000},"ts_ms":10000}' '{"op":"d","before":{"id":1,"ms":10000},"ts_ms":50000}' | put rates/a.json
echo '{"id":1,"ms":20000}' | put orders/a.json
own='ts AS TO_TIMESTAMP_LTZ(ms, 3)'; sent="ts TIMESTAMP_LTZ(3) METADATA FROM 'ingestion-timestamp'"
expect "CREATE TABLE rates (id INT PRIMARY KEY NOT ENFORCED, ms BIGINT, $(pick "$own" "$sent"), WATERMARK FOR ts AS ts) $(table rates debezium-json);
  CREATE TABLE orders (id INT, ms BIGINT, $own, WATERMARK FOR ts AS ts) $(table orders json);
  SELECT r.id FROM orders o LEFT JOIN rates FOR SYSTEM_TIME AS OF o.ts r ON r.id = o.id" '[1]' 'deletion'
