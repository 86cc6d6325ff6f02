#!/usr/bin/env bash
# A folder creates and deletes 50,000 keys, so that its table is empty.
# Right: the script keeps next to nothing. With CONTROL=1 all those changes have one key.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
awk -v keys="$(pick 50000 1)" 'BEGIN { for (i = 0; i < 50000; i++)
  printf "{\"op\":\"c\",\"after\":{\"id\":%d},\"ts_ms\":%d}\n{\"op\":\"d\",\"before\":{\"id\":%d},\"ts_ms\":%d}\n", i % keys, 2 * i + 1, i % keys, 2 * i + 2 }' | put in/a.json
echo "SET 'table.exec.state.ttl' = '1 s'; CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED) $(table in debezium-json "'source.monitor-interval' = '1s'");
  CREATE TABLE o (id INT) WITH ('connector' = 'blackhole'); INSERT INTO o SELECT * FROM t;" >p.sql
up 1 --memory 128m; start p.sql
has_read() { [ "$("$R" status p --json | jq .sourceRecords)" = 100000 ]; }
within 60 has_read || broken "the file is not read"
kept() { "$R" status p --json | jq '[.. | .stateBytes? | numbers] | max'; }
is_small() { (($(kept) < 20000)); }
within 10 is_small && right "it keeps $(kept) bytes"
wrong "it keeps $(kept) bytes for an empty table"
