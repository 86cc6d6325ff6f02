#!/usr/bin/env bash
# A rate of second 10 is deleted, and made again at second 20. An order of second 10 should get the first rate.
source "$(dirname "$0")/../lib.sh"

mkdir rates orders
row() { echo "{\"k\":1,\"v\":$1,\"ts\":\"2027-01-01 00:00:$1\"}"; }
printf '{"op":"%s","%s":%s}\n' c after "$(row 10)" d before "$(row 10)" c after "$(row 20)" >rates/1
row 10 >orders/1
columns="v INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' MINUTE"
"$R" sql --final -e "
CREATE TABLE rates (k INT PRIMARY KEY NOT ENFORCED, $columns) WITH ('connector' = 'filesystem', 'path' = 'rates', 'format' = 'debezium-json');
CREATE TABLE orders (k INT, $columns) WITH ('connector' = 'filesystem', 'path' = 'orders', 'format' = 'json');
SELECT r.v FROM orders o LEFT JOIN rates FOR SYSTEM_TIME AS OF o.ts r ON o.k = r.k" >said 2>&1 || broken "$(<said)"
grep -qxF '[10]' said && right "the order has its rate"
wrong "the order has $(tail -n 1 said)"
