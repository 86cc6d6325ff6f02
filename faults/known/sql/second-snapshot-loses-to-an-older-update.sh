#!/usr/bin/env bash
# A change stream has a folder for each day. A key's first change updates it, and the next day has a new snapshot, whose ts_ms is 0.
# The snapshot's row should replace the older one. With CONTROL=1, the snapshot has a time.
source "$(dirname "$0")/../lib.sh"

mkdir -p in/d=2027-01-0{1,2}; [ -z "${CONTROL:-}" ] && time=0 || time=9000
echo '{"before":{"id":1,"v":5},"after":{"id":1,"v":10},"op":"u","ts_ms":4000}' >in/d=2027-01-01/a.json
echo '{"before":null,"after":{"id":1,"v":99},"op":"r","ts_ms":'$time'}' >in/d=2027-01-02/a.json
got=$("$R" sql --final -e "
CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, v INT, d STRING) PARTITIONED BY (d) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'debezium-json');
SELECT id, v FROM t" 2>said) || broken "$(<said)"
[ "$got" = '[1, 99]' ] && right "it has the snapshot's row"
wrong "it has '$got', and not the snapshot's [1, 99]"
