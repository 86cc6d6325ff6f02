#!/usr/bin/env bash
# A scalar subquery over updating rows has two of them, so it has no value, and no later row should be published with one.
# With CONTROL=1 it has one row.
source "$(dirname "$0")/../lib.sh"; source "$HERE/../tables/common.sh"

send 1 10; triggered && send 2 20
mkdir orders; up 1 --memory 128m
echo "$INPUT CREATE TABLE orders (id INT) $(folder orders json "$FOLLOW"); CREATE TABLE o (id INT, v INT) $(folder out debezium-json);
INSERT INTO o SELECT id, (SELECT SUM(v) FROM t GROUP BY id) FROM orders;" >p.sql
run submit p.sql --name p --parallelism 1 --epoch 1s
has_read() { (($(field sourceRecords) > 0)) || complains; }
within 60 has_read || broken "nothing was read"
echo '{"id":7}' | put orders/a.json
answers() { shows 1 out || complains; }
within 40 answers || broken "nothing was published"
triggered && shows 1 out && wrong "it published $(shown out)"
right "no value was guessed"
