# Sourced after lib.sh. Starts PostgreSQL and a node, for a script that copies offers to the table prices.
start_postgres; up 1 --memory 128m; mkdir in
sql "CREATE TABLE prices (size numeric(4, 1) PRIMARY KEY, cents int, reprise_id text)"
script() {
  echo "CREATE TABLE offers (size DECIMAL(5, 2), cents INT) WITH ('connector' = 'filesystem', 'path' = '$D/in', 'format' = 'json', 'source.monitor-interval' = '1s');
    CREATE TABLE prices (size DECIMAL(5, 2) PRIMARY KEY NOT ENFORCED, cents INT) WITH ('connector' = 'jdbc',
      'url' = 'jdbc:postgresql://127.0.0.1:$PGPORT/postgres', 'username' = 'postgres', 'table-name' = 'prices');
    INSERT INTO prices SELECT * FROM offers WHERE $1;"
}
costs() { [ "$(sql 'SELECT cents FROM prices')" = "$1" ]; }
offer() { echo "{\"size\":$1,\"cents\":$2}" >>in/a; within 60 costs "$2" || broken "no row"; }
