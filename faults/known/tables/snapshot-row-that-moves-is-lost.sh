#!/usr/bin/env bash
# An order from a snapshot, whose ts_ms is 0, moves from the partition open to done. With CONTROL=1 the snapshot's ts_ms is 1.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
put z/s=open/1 <<J
{"before":null,"after":{"id":1},"op":"r","ts_ms":$(triggered && echo 0 || echo 1)}
{"before":{"id":1},"after":null,"op":"d","ts_ms":5000}
J
echo '{"before":null,"after":{"id":1},"op":"c","ts_ms":5001}' | put z/s=done/1
echo "CREATE TABLE z (id INT PRIMARY KEY NOT ENFORCED, s STRING) PARTITIONED BY (s) $(folder z debezium-json);" >t.sql
got=$("$R" sql t.sql --final -e 'SELECT * FROM z' 2>log) || broken "$(cat log)"
[[ $got = *done* ]] && right "$got"
wrong "the table has '$got', and not the order that is done"
