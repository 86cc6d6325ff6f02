# Sourced after lib.sh.
# changes FOLDER [OPTIONS]: declares a folder of Debezium changes.
changes() { echo "CREATE TABLE $1 (id INT PRIMARY KEY NOT ENFORCED, g INT, v INT) WITH ('connector' = 'filesystem', 'path' = '$D/$1', 'format' = 'debezium-json'${2:-});"; }
# table NAME TABLE: declares a table of PostgreSQL.
table() { echo "CREATE TABLE $1 (id INT PRIMARY KEY NOT ENFORCED, v INT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'table-name' = '$2', 'username' = 'postgres');"; }
# change OP BEFORE AFTER SECOND
change() { echo "{\"op\":\"$1\",\"before\":$2,\"after\":$3,\"ts_ms\":$((1700000000000 + $4 * 1000))}"; }
row() { echo "{\"id\":$1,\"g\":$2,\"v\":$3}"; }
run() { timeout 120 "$R" submit "$1.sql" --name "$1" --parallelism 2 --wait >said 2>&1 || broken "$(<said)"; }
rows() { sql "SELECT string_agg(id || '=' || v, ' ' ORDER BY id) FROM $1"; }
