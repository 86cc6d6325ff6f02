#!/usr/bin/env bash
# A BOOLEAN column of a JSON table should read as in Flink, where only true and its text are TRUE.
source "$(dirname "$0")/../lib.sh"
mkdir in; printf '{"b":%s}\n' true false 1 '"yes"' >in/a.jsonl
echo "CREATE TABLE t (b BOOLEAN) WITH ('connector' = 'filesystem', 'path' = '$D/in', 'format' = 'json');" >t.sql
said=$(timeout 60 "$R" sql t.sql --final -e 'SELECT b FROM t' 2>&1) || broken "$said"
[ "$(grep -ciE 'true|false' <<<"$said")" = 4 ] || broken "$said"
[ "$(grep -ci true <<<"$said")" = 1 ] && right "only true is TRUE"
wrong "1 or \"yes\" was read as TRUE: $said"
