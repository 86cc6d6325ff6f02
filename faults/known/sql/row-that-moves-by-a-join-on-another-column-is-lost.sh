#!/usr/bin/env bash
# One INSERT writes the orders that have no delivery. Another joins shipments with the same deliveries, by the parcel's number, or with CHAIN=1 by the order's through a third table. Half of 2,000 orders are then delivered.
# Right: the table has all 2,000. With CONTROL=1 the join is on the key itself.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/common.sh"

start_postgres; sql "CREATE TABLE o (id int PRIMARY KEY, v int)"; mkdir orders shipments invoices deliveries
seq 2000 | awk '{ printf "{\"id\":%d,\"parcel\":%d}\n", $1, $1 + 5000 }' | tee orders/a.json invoices/a.json >shipments/a.json; head -1000 shipments/a.json >deliveries/a.json
ids() { echo "CREATE TABLE $1 (id INT, parcel INT) WITH ('connector' = 'filesystem', 'path' = '$D/$1', 'format' = 'json'${2:-});"; }
join='JOIN deliveries d ON d.parcel = s.parcel'; after=orders,shipments
[ -z "${CHAIN:-}" ] || { join='JOIN invoices i ON i.id = s.id JOIN deliveries d ON d.id = i.id'; after+=,invoices; }
[ "${CONTROL:-}" != 1 ] || { join='JOIN deliveries d ON d.id = s.id'; after=orders,shipments; }
echo "$(ids orders) $(ids shipments) $(ids invoices) $(ids deliveries ", 'scan.after' = '$after'") $(table o o) EXECUTE STATEMENT SET BEGIN
  INSERT INTO o SELECT s.id, 2 FROM shipments s $join;
  INSERT INTO o SELECT id, 1 FROM orders r WHERE NOT EXISTS (SELECT 1 FROM deliveries d WHERE d.id = r.id);
END;" >s.sql
up 1; run s
got=$(sql "SELECT count(*) FILTER (WHERE v = 1) || ' open and ' || count(*) FILTER (WHERE v = 2) || ' delivered' FROM o")
[ "$got" = '1000 open and 1000 delivered' ] && right "$got"
wrong "the table has $got orders, and not 1000 of each"
