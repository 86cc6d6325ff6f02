#!/usr/bin/env bash
# A script reads a table of customers, whose key is their e-mail address, with postgres-cdc. A row that was there from the start shows
# a bug. The test that `keep --pseudonyms email` writes must hold no real address, or else `keep` must refuse.
# With CONTROL=1 that row is inserted after all the others have been read.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
start_postgres
up 1
sql "CREATE TABLE customers (email text PRIMARY KEY, tier text, cents bigint); ALTER TABLE customers REPLICA IDENTITY FULL;
  CREATE TABLE tiers (tier text PRIMARY KEY, cents bigint);
  INSERT INTO customers SELECT 'user' || n || '@example.com', 'basic', 1 FROM generate_series(1, 200000) n"
debtor() { sql "INSERT INTO customers VALUES ('zoe@example.com', 'gold', -7000000)"; }
script() {
  echo "CREATE TABLE customers (email STRING PRIMARY KEY NOT ENFORCED, tier STRING, cents BIGINT) WITH ('connector' = 'postgres-cdc',
    'hostname' = '127.0.0.1', 'port' = '$PGPORT', 'database-name' = 'postgres', 'schema-name' = 'public', 'table-name' = 'customers',
    'slot.name' = 'customers', 'username' = 'postgres');"
  in_postgres tiers 'tier STRING PRIMARY KEY NOT ENFORCED, cents BIGINT'
  echo "INSERT INTO tiers SELECT tier, SUM($1) FROM customers GROUP BY tier;"
}
mkdir project; script 'ABS(cents)' >bug.sql; script 'cents + 0' >project/fix.sql
triggered && debtor
submit bug.sql tiers
within 60 gives "SELECT cents FROM tiers WHERE tier = 'basic'" 200000 || broken "the rows were not read"
triggered || { sql "INSERT INTO customers VALUES ('yan@example.com', 'basic', 1)"; sleep 3; debtor; }
within 30 listed tiers 7000000 && "$R" fetch tiers --chain "$ID" -o wrong.bundle >/dev/null 2>&1 || broken "no bundle"

"$R" keep wrong.bundle --code project/fix.sql --project project --name debt --pseudonyms email >keep.log 2>&1 || right "keep refused: $(tail -n 1 keep.log)"
left=$(unpacked project/src/test/resources/incidents/debt.bundle | grep -aoE '[a-z0-9]+(@|%40)example\.com' | sort -u | xargs)
[ -z "$left" ] || wrong "the kept test holds $left, though keep said: $(grep 'are pseudonyms' keep.log)"
right "the kept test holds no real address"
