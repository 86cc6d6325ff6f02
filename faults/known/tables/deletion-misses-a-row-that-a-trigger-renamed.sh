#!/usr/bin/env bash
# A trigger puts a prefix before each key, and another program has written a row. The first thing that a script does is to delete
# that row's key. The row should go, or the output should stop. With CONTROL=1 the script has written a row first.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
start_postgres
sql "CREATE TABLE users (name text PRIMARY KEY);
CREATE FUNCTION prefix() RETURNS trigger LANGUAGE plpgsql AS \$\$BEGIN NEW.name = 'x' || NEW.name; RETURN NEW; END\$\$;
CREATE TRIGGER prefix BEFORE INSERT ON users FOR EACH ROW EXECUTE FUNCTION prefix(); INSERT INTO users VALUES ('ann')" || broken "no table"
mkdir in
[ -z "${CONTROL:-}" ] || echo '{"op":"c","after":{"name":"bob"}}' >in/a.json
echo '{"op":"d","before":{"name":"ann"}}' >>in/a.json
cat >p.sql <<SQL
CREATE TABLE changes (name STRING PRIMARY KEY NOT ENFORCED)
  WITH ('connector' = 'filesystem', 'path' = '$D/in', 'format' = 'debezium-json', 'source.monitor-interval' = '1 s');
CREATE TABLE users (name STRING PRIMARY KEY NOT ENFORCED)
  WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = 'users', 'username' = 'postgres');
INSERT INTO users SELECT * FROM changes;
SQL
up 1
"$R" submit p.sql --name p --parallelism 1 --epoch 300ms >said 2>&1 || broken "$(<said)"
stopped() { "$R" status p | grep -q trigger; }
settled() { [ -n "$(sql 'TABLE reprise_epochs')" ] || stopped; }
within 30 settled || broken "nothing was published"
stopped && right "the output stops"
[ -z "$(sql "SELECT 1 FROM users WHERE name = 'xann'")" ] && right "the row has gone"
wrong "the row is still there, and nothing says so"
