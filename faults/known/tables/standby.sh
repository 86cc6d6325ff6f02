# Source it after common.sh.
as=(); [ "$(id -u)" != 0 ] || as=(setpriv --reuid postgres --regid postgres --clear-groups)
# serve FOLDER PORT: sets $SERVER, its process.
serve() {
  "${as[@]}" "$PG_BIN/postgres" -D "$D/$1" -h 127.0.0.1 -p "$2" -c unix_socket_directories= -c wal_level=logical >>"$1.log" 2>&1 &
  SERVER=$!; STARTED+=($!); within 60 "$PG_BIN/pg_isready" -qp "$2" || broken "no server: $(tail -n 8 "$1.log")"
}
# add_standby FOLDER PORT: starts a streaming copy of $PGPORT.
add_standby() {
  rm -rf "$D/$1"; mkdir -m 700 "$1"; chown --reference pg "$1"
  "${as[@]}" "$PG_BIN/pg_basebackup" -D "$1" -R -c fast --no-sync 2>said || broken "$(cat said)"; serve "$@"
}
# losable_table: sets $url, of an output (id, v) in PostgreSQL with a standby.
losable_table() {
  start_postgres; must "CREATE TABLE o (id int PRIMARY KEY, v int)"
  second=$(free_port); add_standby standby $second; url=$(PGPORT=$PGPORT,127.0.0.1:$second table o)
}
fall_behind() { sleep 2; kill -QUIT $SERVER; wait $SERVER; }
# lose: a failover takes away all since fall_behind.
lose() { kill -QUIT $POSTGRES; wait $POSTGRES; serve standby $second; PGPORT=$second; must "SELECT pg_promote()"; }
now() { rows "TABLE o ORDER BY 1"; }
is() { [ "$(now)" = "$1" ]; }
