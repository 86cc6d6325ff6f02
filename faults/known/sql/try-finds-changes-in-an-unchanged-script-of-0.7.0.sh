#!/usr/bin/env bash
# Release 0.7.0 ($REPRISE_070) runs a script that divides a keyed change stream between two filters. This release tries the same script.
# Right: nothing changes. With CONTROL=1 this release submits it too, at plan version 2.
# Marks: release-0.7.0
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
NEW=$R; R=$(pick "${REPRISE_070:?}" "$R")
start_postgres; sql "CREATE TABLE o (id int PRIMARY KEY, v int)"; up 1 --memory 128m
cat >p.sql <<S
$(pick '' "SET 'reprise.plan-version' = '2';")
CREATE TABLE i (id INT PRIMARY KEY NOT ENFORCED, v INT, g INT) $(table in debezium-json "'source.monitor-interval' = '1s'");
CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, v INT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = 'o', 'username' = 'postgres');
EXECUTE STATEMENT SET BEGIN INSERT INTO o SELECT id, v FROM i WHERE g = 1; INSERT INTO o SELECT id, v FROM i WHERE g = 2; END;
S
echo '{"op":"c","after":{"id":1,"v":1,"g":1},"ts_ms":2}' | put in/a.json
start p.sql; has() { [ "$(sql 'TABLE o')" = "$1" ]; }; within 60 has '1|1' || broken "no output"
echo '{"op":"u","before":{"id":1,"v":1,"g":1},"after":{"id":1,"v":2,"g":1},"ts_ms":3}' | put in/b.json; within 60 has '1|2' || broken "no update"
sleep 1; run stop p
"$NEW" try p --code p.sql >said 2>&1 && right "$(<said)"
wrong "$(<said)"
