#!/usr/bin/env bash
# Two rows come again twice a second, so a time to live of 8 s should change no answer. After 17 s a new row makes EXISTS true for the second.
# Right: that row passes. With CONTROL=1 the time is an hour.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
up 1 --memory 128m; send 1 2 2 3
echo "SET 'table.exec.state.ttl' = '$(triggered && echo 8 s || echo 1 h)'; $INPUT CREATE VIEW d AS SELECT DISTINCT id, v FROM t;
CREATE TABLE o (id INT, v INT) $(folder o debezium-json); INSERT INTO o SELECT id, v FROM d a WHERE EXISTS (SELECT 1 FROM d b WHERE b.id = a.v AND b.v > a.id);" >p.sql
run submit p.sql --name p --epoch 1s --parallelism 1; within 60 eval 'send 1 2 2 3; shows 1 o' || broken "no output"
for i in {1..34}; do send 1 2 2 3; sleep 0.5; done; send 3 9; for i in {1..8}; do send 1 2 2 3; sleep 0.5; done; run stop p
got=$(shown o | jq -c '.after // empty | [.[]]' | sort -u | xargs); [ "$got" = "[1,2] [2,3]" ] && right "$got"
wrong "expected [1,2] [2,3]; got $got"
