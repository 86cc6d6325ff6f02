#!/usr/bin/env bash
# A Parquet map has rows with a field of unmarked bytes, "pqrs", as Hive and Impala write text. A script reads the map as a ROW, and that field as a STRING.
# Right: it gets the text. With CONTROL=1 it reads the map as a MAP.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"

mkdir t; base64 -d >t/a.parquet <<'B'
UEFSMRUEFQoVDkwVAhUAEgAABRABAAAAeBUAFR4VIiwVAhUQFQYVBhwAAAAPOAIAAAACAAIAAAACAgECABUEFRAVFEwVAhUAEgAACBwEAAAAcHFycxUAFR4VIiwVAhUQFQYVBhwAAAAPOAIAAAACAAIAAAACBAEC
ABUEGWw1ABgGc2NoZW1hFQIANQIYAW0VAhUCTCwAAAA1BBgJa2V5X3ZhbHVlFQQAFQwlABgDa2V5JQBMHAAAADUCGAV2YWx1ZRUCABUMJQIYAWIAFgIZHBksJgAcFQwZNQAGEBk4AW0Ja2V5X3ZhbHVlA2tleRUC
FgIWahZyJjImCCksFQQVABUCABUAFRAVAgA8FgIZJgIAGTYAAAIAAAAmABwVDBk1AAYQGUgBbQlrZXlfdmFsdWUFdmFsdWUBYhUCFgIWcBZ4JqoBJnopLBUEFQAVAgAVABUQFQIAPBYIGSYCABlWAAAAAAIAAAAW
2gEWAiYIFuoBACggcGFycXVldC1jcHAtYXJyb3cgdmVyc2lvbiAyNS4wLjEZLBwAABwAAAAkAQAAUEFSMQ==
B
type='ROW<x ROW<b STRING>>'; field=t.m.x.b; [ "${CONTROL:-}" != 1 ] || { type='MAP<STRING, ROW<b STRING>>'; field="m['x'].b"; }
got=$("$R" sql --final -e "CREATE TABLE t (m $type) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'parquet'); SELECT $field FROM t" 2>said) || broken "$(<said)"
[ "$got" = '[pqrs]' ] && right "$got"
wrong "it gives $got, and not [pqrs]"
