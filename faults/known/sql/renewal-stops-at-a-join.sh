#!/usr/bin/env bash
# State lasts 4 s. Two DISTINCT rows keep coming, so their pair should still be there when a third joins it.
# With CONTROL=1 state lasts an hour.
source "$(dirname "$0")/../lib.sh"; source "$HERE/../tables/common.sh"

send 1 2 2 3 7 7; up 1 --memory 128m
echo "SET 'table.exec.state.ttl' = '$(triggered && echo 4 s || echo 1 h)'; $INPUT
CREATE VIEW d AS SELECT DISTINCT id, v FROM t; CREATE TABLE o (id INT, v INT) $(folder out csv);
INSERT INTO o SELECT a.id, c.v FROM d a JOIN d b ON a.v = b.id JOIN d c ON b.v = c.id;" >p.sql
run submit p.sql --name p --parallelism 1 --epoch 1s
published() { shown out | grep -q "$1"; }
within 40 published 7,7 || broken "nothing was published"
for _ in {1..12}; do send 1 2 2 3; sleep 0.5; done
send 3 4 8 8
within 40 published 8,8 || broken "it is behind"
published 1,4 && right "the three rows were joined"
wrong "the pair was forgotten, though both of its rows kept coming"
