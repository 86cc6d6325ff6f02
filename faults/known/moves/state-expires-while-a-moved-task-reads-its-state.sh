#!/usr/bin/env bash
# A script counts one key, which gets five rows a second, and its state lasts 6 s. Its node is drained, and from that move's commit on, reads of state from the store stall for 15 s.
# Right: the count ends at the number of rows. With CONTROL=1 nothing is drained, and the same stall follows an ordinary commit.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >stall.py <<'P'
import asyncio, os, sys, time
until = 0
async def pump(reader, writer):
    global until
    try:
        while data := await reader.read(1 << 16):
            if not until and b'EpochCommitted' in data and os.path.exists('word') and open('word', 'rb').read().strip() in data:
                until = time.time() + 15
                open('stalled', 'w').close()
            if data.startswith(b'GET') and b'STATE-' in data: await asyncio.sleep(max(0, until - time.time()))
            writer.write(data)
    finally: writer.close()
async def serve(reader, writer):
    back, on = await asyncio.open_connection('127.0.0.1', int(sys.argv[2]))
    await asyncio.gather(pump(reader, on), pump(back, writer), return_exceptions=True)
async def main(): await (await asyncio.start_server(serve, '127.0.0.1', int(sys.argv[1]))).serve_forever()
asyncio.run(main())
P
cat >count.sql <<'S'
SET 'table.exec.state.ttl' = '6 s';
CREATE TABLE clicks (k STRING) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json', 'source.monitor-interval' = '1 s');
CREATE TABLE counts (k STRING, n BIGINT) WITH ('connector' = 'filesystem', 'path' = 'out', 'format' = 'debezium-json');
INSERT INTO counts SELECT k, COUNT(*) FROM clicks GROUP BY k;
S
start_minio bucket; port=$(free_port); mkdir in; touch in/a.json
python3 stall.py "$port" "${S3##*:}" 2>/dev/null & STARTED+=($!)
within 10 curl -fso /dev/null "http://127.0.0.1:$port/minio/health/cluster" || broken "no proxy"
export REPRISE_STORE="s3://bucket/store?endpoint=http://127.0.0.1:$port"
up 2 --memory 128m --store "$REPRISE_STORE"
"$R" submit count.sql --name p --parallelism 1 --epoch 1s >said 2>&1 || broken "$(<said)"
(for _ in $(seq 600); do [ -e enough ] && break; echo '{"k":"a"}' >>in/a.json; sleep 0.2; done) & STARTED+=($!); feeder=$!
within 30 has_lines 10 || broken "no output"
status() { "$R" status p --json | jq -r "$1"; }
if [ -n "${CONTROL:-}" ]; then echo EpochCommitted >word; else
  echo TasksMoved >word; "$R" drain "$(status .leader)" >said 2>&1 || broken "$(<said)"
fi
within 10 test -e stalled || broken "the store did not stall"
sleep 20; touch enough; wait "$feeder"; sleep 3
"$R" stop p >said 2>&1 || broken "$(<said)"
rows=$(wc -l <in/a.json); counts=$(cat out/* | jq -r '.after.n // empty')
[ "$(tail -n 1 <<<"$counts")" = "$rows" ] && right "$rows rows were counted"
wrong "of $rows rows, never over a second apart, the last count is $(tail -n 1 <<<"$counts"). The count began $(grep -cx 1 <<<"$counts") times, in attempt $(status .attempt)"
