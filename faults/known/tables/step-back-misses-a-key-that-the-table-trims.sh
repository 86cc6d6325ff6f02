#!/usr/bin/env bash
# Padded codes go to a varchar(4) key, whose excess spaces PostgreSQL drops. A step back with a fix should remove the bug's row.
# HOW=trigger: a trigger trims a text key. With CONTROL=1 the codes have no padding.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
start_postgres fsync=off; up 1 --memory 128m
if [ "${HOW:-}" = trigger ]; then
  must "CREATE TABLE totals (id text PRIMARY KEY, v int); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id = trim(NEW.id); RETURN NEW; END';
    CREATE TRIGGER f BEFORE INSERT ON totals FOR EACH ROW EXECUTE FUNCTION f()"
else must "CREATE TABLE totals (id varchar(4) PRIMARY KEY, v int)"; fi
script() { echo "$INPUT CREATE TABLE o (id STRING PRIMARY KEY NOT ENFORCED, v INT) $(jdbc totals); INSERT INTO o SELECT CAST(id AS STRING) || '$(triggered && echo '       ')', v FROM t $1;"; }
script >bug.sql; script "WHERE v < 1000" >fix.sql; ALL="SELECT trim(id), v FROM totals ORDER BY 1"
send 1 10
run submit bug.sql --name p --epoch 1s --parallelism 1; await "$ALL" "1|10"
from=$(next_epoch)
send 2 9999; await "$ALL" "1|10 2|9999"
ask upgrade p fix.sql --from-epoch "$from" --republish ${HOW:+--tables rewind}
[ $code = 0 ] || right "it was refused"
send 3 30; await "SELECT max(trim(id)) FROM totals" 3
gives "$ALL" "1|10 3|30" && right "the table was put back"
wrong "the undone row stays: $(rows "$ALL")"
