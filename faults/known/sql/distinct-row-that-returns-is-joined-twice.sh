#!/usr/bin/env bash
# A DISTINCT feeds a join, which leaves out one of its columns. Its rows come back just as they expire.
# Each later row of the join's other side must find one partner at most. With CONTROL=1 the join has both columns.
# Marks: race
source "$(dirname "$0")/../lib.sh"; source "$HERE/../tables/common.sh"
up 1 --memory 128m; mkdir in
echo "SET 'table.exec.state.ttl' = '2 s'; $INPUT CREATE VIEW d AS SELECT DISTINCT id, v FROM t WHERE v > 0;
CREATE TABLE o (id INT, v INT) $(folder o json); INSERT INTO o SELECT t.id, $(triggered && echo 0 || echo d.v) FROM t JOIN d ON t.id = d.id WHERE t.v = 0;" >p.sql
run submit p.sql --name p --epoch 1s --parallelism 2 --in "t=$D/in?follow=true&rate=3000"
# Each id comes, comes again 2.06 s later, and is asked for 0.5 s after that.
seq 20000 | awk '{ printf "{\"id\":%d,\"v\":1}\n{\"id\":%d,\"v\":1}\n{\"id\":%d,\"v\":0}\n", $1, $1 - 2060, $1 - 2560 }' | put in/a.json
within 45 shows 19000 o || broken "only $(shown o | wc -l) results: $(problem)"; sleep 3
twice=$(shown o | sort | uniq -d | wc -l)
((twice == 0)) && right "each row found one partner"
wrong "$twice of about 19,500 rows were joined twice with a DISTINCT's row"
