#!/usr/bin/env bash
# Kafka has deleted the records since the epoch of a step back, and the table has a column "created DEFAULT now()". The operator adds --tables rewind
# if the command advises it and says nothing of lost input. With CONTROL=1 there is no such column.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"; source "$HERE/kafka.sh"
start_kafka; start_postgres fsync=off; up 1 --memory 128m; topics create t 1 || broken "no topic"
must "CREATE TABLE one (id int PRIMARY KEY, v int $(triggered && echo ', created timestamptz DEFAULT now()'))"; ALL="SELECT id, v FROM one ORDER BY 1"
INPUT="CREATE TABLE t (id INT, v INT) WITH ('connector' = 'kafka', 'topic' = 't', 'properties.bootstrap.servers' = '$KAFKA', 'format' = 'json', 'scan.startup.mode' = 'earliest-offset');"
copying one >p.sql
echo '{"id":1,"v":10}' | topics put t
run submit p.sql --name p --epoch 1s --parallelism 1; await "$ALL" "1|10"
from=$(next_epoch); echo '{"id":2,"v":20}' | topics put t; await "$ALL" "1|10 2|20"
topics trim t
ask upgrade p --from-epoch "$from" --republish
grep -q 'made again' said && right "it tells of the lost input"
ask upgrade p --from-epoch "$from" --republish --tables rewind
within 15 complains
gives "$ALL" "1|10 2|20" && right "the table keeps its rows"
wrong "nothing told of the lost input, and the table has only $(rows "$ALL"): $(problem | cut -c1-300)"
