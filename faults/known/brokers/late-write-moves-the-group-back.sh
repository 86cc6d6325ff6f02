#!/usr/bin/env bash
# A task's write to its consumer group is held up on its way, and its node dies. The pipeline reads on, and is stopped. Then the write arrives.
# Right: a job with start=group reads only what came later. With CONTROL=1, the write never arrives.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
PORT=$(free_port); BROKER_SETTINGS=("advertised.listeners=PLAINTEXT://127.0.0.1:$PORT"); source "$HERE/common.sh"
python3 - "$PORT" "${KAFKA#*:}" <<'PY' &
import asyncio, os, sys
OFFSET_COMMIT = 8
async def requests(source, to):
    while True:
        size = await source.readexactly(4); request = await source.readexactly(int.from_bytes(size, "big"))
        hold = int.from_bytes(request[:2], "big") == OFFSET_COMMIT and not os.path.exists("held")
        if hold:
            open("held", "w").close()
            while not os.path.exists("release"): await asyncio.sleep(0.1)
        to.write(size + request); await to.drain()
        if hold: await asyncio.sleep(2); open("arrived", "w").close()
async def replies(source, to):
    while data := await source.read(65536): to.write(data)
async def serve(from_client, to_client):
    try:
        from_broker, to_broker = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
        back = asyncio.create_task(replies(from_broker, to_client))
        try: await requests(from_client, to_broker)
        finally: back.cancel(); to_broker.close()
    except (OSError, EOFError): to_client.close()
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()
asyncio.run(main())
PY
STARTED+=($!)
build_copy; topics create rows 1 || broken "no Kafka"; rows 1 5 | topics put rows; up 1 --memory 128m
run() { "$R" submit copy.jar --name "$1" --epoch 1s --parallelism 1 --in "in=kafka://$KAFKA/rows?group=g$2" --out "out=$1" >said 2>&1 || broken "$(<said)"; }
run first ""; within 60 test -e held && within 30 has_lines 5 first || broken "no write was held"
node=$(<c/node-0/pid); kill -9 "$node"; gone() { ! grep -qs . "/proc/$node/cmdline"; }; within 20 gone
up 1 --memory 128m; rows 6 9 | topics put rows
within 60 has_lines 9 first && "$R" stop first >said 2>&1 || broken "the pipeline did not go on: $(<said)"
[ -n "${CONTROL:-}" ] || { touch release; within 20 test -e arrived || broken "the write did not arrive"; }
rows 10 10 | topics put rows; run second "&start=group"
has_last() { grep -qs '"id":10,' second/*; }; within 60 has_last || broken "the second job read nothing"
(($(lines second) == 1)) && right "the second job read only the new record"
wrong "expected 1 record in the second job; got $(lines second)"
