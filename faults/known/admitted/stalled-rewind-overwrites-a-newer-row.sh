#!/usr/bin/env bash
# The node that is putting a table back stalls after its last check, when it has staged the rows. The operator interrupts the command
# and resumes the pipeline, which writes a newer row on another node.
# Right: the first node changes nothing when it wakes. With CONTROL=1, it is killed instead.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
cat >link.py <<'PY'
"""Forwards connections, and pauses a process at the end of a rewind's COPY."""
import asyncio, os, signal, sys
COPY_DONE = b"c\0\0\0\4"

async def pump(reader, writer):
    rewinds = False
    try:
        while data := await reader.read(1 << 20):
            rewinds |= b".rewind" in data
            if rewinds and data.endswith(COPY_DONE) and not os.path.exists("paused"):
                os.kill(int(sys.argv[3]), signal.SIGSTOP)
                await asyncio.sleep(1)  # Its threads do not all stop at once.
                open("paused", "w").close()
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()

async def serve(reader, writer):
    back, onward = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    await asyncio.gather(pump(reader, onward), pump(back, writer))

async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()
asyncio.run(main())
PY
start_postgres; up 1 --memory 128m; node=$(<c/node-0/pid); port=$(free_port)
python3 link.py "$port" "$PGPORT" "$node" & STARTED+=($!)
sql 'CREATE TABLE o (id int PRIMARY KEY, v int)'; PGPORT=$port write_script 'id INT PRIMARY KEY NOT ENFORCED, v INT'
publish() { echo "{\"id\":1,\"v\":$1}" | arrive "$1.json"; within 40 gives 'SELECT v FROM o' "$1" || broken "the value $1 did not arrive: $(field problem)"; }
mkdir in; submit p.sql --parallelism 1 --epoch 1s
publish 1; from=$(($(field epoch) + 1)); publish 2
"$R" upgrade p --from-epoch "$from" --republish >first 2>&1 & command=$!; STARTED+=($!)
within 30 test -e paused || broken "the moment was missed: $(<first)"
kill "$command"
"$R" node --dir "$D/other" --listen "127.0.0.1:$(free_port)" --memory 128m >other.log 2>&1 & STARTED+=($!)
resumes() { timeout 10 "$R" resume p >said 2>&1; }
within 40 resumes || broken "no resume: $(<said)"
publish 3
if [ -z "${CONTROL:-}" ]; then kill -CONT "$node"; else kill -9 "$node"; fi
within 10 gives 'SELECT count(*) FROM o WHERE v = 3' 0 || right "the newer row stays"
wrong "the row went back from 3 to $(sql 'SELECT v FROM o')"
