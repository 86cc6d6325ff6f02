#!/usr/bin/env bash
# A whole change stream is partitioned by region. An untimed snapshot has a row in north. It moves to west, is deleted, and is created again in east.
# With CONTROL=1 the snapshot has a time.
source "$(dirname "$0")/../lib.sh"; source "$HERE/../tables/common.sh"
row() { echo "{\"id\":1,\"v\":$1}"; }; change() { printf '{"before":%s,"after":%s,"op":"%s","ts_ms":%s}\n' "$@"; }
change null $(row 1) r $(triggered && echo 0 || echo 1000) | put z/region=north/1
change $(row 1) $(row 2) u 4000 $(row 2) null d 5000 | put z/region=west/1
change null $(row 3) c 6000 | put z/region=east/1
echo "CREATE TABLE z (id INT PRIMARY KEY NOT ENFORCED, v INT, region STRING) PARTITIONED BY (region) $(folder z debezium-json);" >t.sql
got=$("$R" sql t.sql --final -e 'SELECT * FROM z' 2>log) || broken "$(cat log)"
[ "$got" = "[1, 3, east]" ] && right "$got"
wrong "the table has '$got', and not [1, 3, east]"
