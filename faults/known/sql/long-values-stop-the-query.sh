#!/usr/bin/env bash
# Outer and updating joins, DISTINCT, and a MAX of updating rows should each take a text of 70,000 characters.
source "$(dirname "$0")/../lib.sh"
mkdir in; python3 -c 'print("{\"k\":1,\"s\":\"" + "a" * 70_000 + "\"}")' >in/a.jsonl
echo "CREATE TABLE t (k INT, s STRING) WITH ('connector' = 'filesystem', 'path' = '$D/in', 'format' = 'json');" >t.sql
echo 'CREATE VIEW latest AS SELECT k, LAST_VALUE(s) AS s FROM t GROUP BY k;' >>t.sql
stopped=0
for query in \
  'SELECT a.s FROM t a LEFT JOIN t b ON a.k = b.k' \
  'SELECT a.s FROM latest a JOIN t b ON a.k = b.k' \
  'SELECT COUNT(DISTINCT s) FROM t' \
  'SELECT MAX(s) FROM latest'; do
  said=$(timeout 60 "$R" sql t.sql --final -e "$query" 2>&1) && continue
  reason=$(grep -m1 -oE 'key (takes|of) [0-9,]+ bytes' <<<"$said") || broken "$query: ${said:0:500}"
  echo "$query: a $reason"
  stopped=$((stopped + 1))
done
((stopped)) || right "all four queries ended"
wrong "$stopped of 4 queries stopped"
