#!/usr/bin/env bash
# An upgrade lowers a join's time to live from an hour to 2 s, which "holds for what is written afterwards".
# So an order that comes after the upgrade should not be joined with a payment that comes 10 s later.
# In the control the key has no row from before the upgrade.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
up 1
script() { cat >job.sql <<SQL
SET 'table.exec.state.ttl' = '$1';
CREATE TABLE orders (k STRING, id INT) WITH ($(followed orders));
CREATE TABLE payments (k STRING, id INT) WITH ($(followed payments));
CREATE TABLE paid (o INT, p INT) WITH ($(folder out));
CREATE TABLE seen (k STRING, id INT) WITH ($(folder seen));
INSERT INTO paid SELECT o.id, p.id FROM orders o JOIN payments p ON o.k = p.k;
INSERT INTO seen SELECT * FROM orders UNION ALL SELECT * FROM payments;
SQL
}
send() { echo "{\"k\":\"$2\",\"id\":$3}" | put "$1/$3"; within 60 has_lines "$3" seen || broken "row $3 was not read"; }
script '1 h'; submit || broken "$(<said)"
send orders "$(pick york leeds)" 1
script '2 s'; "$R" upgrade job job.sql >said 2>&1 || broken "$(<said)"
sleep 8
send orders york 2
sleep 10
send payments york 3
sleep 3
grep -qs '"o":2' out/* && wrong "order 2 was joined over 10 s after it was written, with a time to live of 2 s: $(written out)"
right "order 2 had expired"
