#!/usr/bin/env bash
# During a roll, a node of 0.6.0 stalls as it puts a table back. A proxy holds its statement, and it is paused. The pipeline is resumed on a node of
# this release, and writes a newer row. The old node then wakes. The newer row should stay. With CONTROL=1 the second node also runs 0.6.0.
# Marks: race release-0.6.0
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/common.sh"
[ -x "${REPRISE_060:-}" ] || broken "set REPRISE_060"
[ -n "${CONTROL:-}" ] && SECOND=$REPRISE_060 || SECOND=$R
R=$REPRISE_060; start_postgres; mkdir -p in c/store
sql 'CREATE TABLE totals (k text PRIMARY KEY, n bigint)'
PROXY=$(free_port)
python3 - "$PROXY" "$PGPORT" <<'PY' &
import os, re, socket, sys, threading, time
def copy(source, target, watches):
    rewinds = False
    try:
        while data := source.recv(65536):
            rewinds |= watches and b'.rewind' in data
            if rewinds and os.path.exists('armed') and re.search(rb'INSERT INTO \S*totals', data):
                os.rename('armed', 'holding')
                while os.path.exists('holding'): time.sleep(0.05)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError: pass
server = socket.create_server(('127.0.0.1', int(sys.argv[1])))
while True:
    client, _ = server.accept(); database = socket.create_connection(('127.0.0.1', int(sys.argv[2])))
    for way in (client, database, True), (database, client, False): threading.Thread(target=copy, args=way, daemon=True).start()
PY
STARTED+=($!)
PGPORT=$PROXY totals totals.sql
node() { "$1" node --dir "$D/$2" --memory 64m >"$2.log" 2>&1 & STARTED+=($!); }
answers() { timeout 10 "$R" status >/dev/null 2>&1; }
has() { [ "$(rows)" = "$1" ]; }
node "$R" old; old=$!; within 60 answers || broken "no node"
events false a
"$R" submit totals.sql --name p --epoch 1s --parallelism 1 >/dev/null || broken "no submit"
settle p 1; from=$(($(field p epoch) + 1)); events false a; "$R" resume p >/dev/null; settle p 2

touch armed; "$R" upgrade p --from-epoch $from --republish >back.log 2>&1 & back=$!; STARTED+=($!)
within 60 test -f holding || broken "the table is not put back: $(<back.log)"
kill -STOP $old; kill -9 $back; wait $back 2>/dev/null
node "$SECOND" second; sleep 5; within 60 answers || broken "no second node"
events false a; "$R" resume p >/dev/null && within 60 has 'a|3' || broken "the pipeline does not go on: $(rows)"
rm holding; sleep 1; kill -CONT $old; sleep 10
has 'a|3' && right "the newer row stays"
wrong "the pipeline wrote a|3, and the table now has $(rows). Its problem is $(field p problem)"
