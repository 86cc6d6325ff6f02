#!/usr/bin/env bash
# Every reply of the store reaches the node 0.5 s late. The pipeline commits and publishes all the same.
# Right: `stop` returns with 0 once the last epoch is published. CONTROL=1 has a delay of 0.1 s.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Tally.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Tally implements PipelineDefinition {
  public record Item(long id, String key) {}
  public void define(Pipeline p) {
    p.read("in", Item.class).untimed().keyBy(Item::key)
        .process("count", Long.class, Long.class, (item, state, out) -> out.emit(state.set(state.orElse(0L) + 1))).writeTo("out");
  }
}
J
build tally Tally; start_minio bucket; port=$(free_port)
python3 - "$port" "${S3##*:}" <<'P' & STARTED+=($!)
import asyncio, os, sys
async def copy(source, target, slowed):
    try:
        while data := await source.read(1 << 20):
            if slowed and data.startswith(b"HTTP/1.1 ") and not data.startswith(b"HTTP/1.1 100") and os.path.exists("late"):
                await asyncio.sleep(float(open("late").read()))
            target.write(data)
    except OSError:
        pass
    target.close()
async def link(asks, answers):
    replies, requests = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    await asyncio.gather(copy(asks, requests, False), copy(replies, answers, True))
async def main():
    await (await asyncio.start_server(link, "127.0.0.1", int(sys.argv[1]))).serve_forever()
asyncio.run(main())
P
sleep 1; export REPRISE_STORE="s3://bucket/store?endpoint=$S3"
up 1 --store "s3://bucket/store?endpoint=http://127.0.0.1:$port"
mkdir in; echo '{"id":1,"key":"k"}' >in/a.jsonl
"$R" submit tally.jar --name p --parallelism 1 --in "in=in?follow=true" --out out=out >said 2>&1 || broken "$(<said)"
within 40 has_lines 1 || broken "no output"
echo "$([ -n "${CONTROL:-}" ] && echo 0.1 || echo 0.5)" >delay; mv delay late
echo '{"id":2,"key":"k"}' >>in/a.jsonl
within 40 has_lines 2 || broken "no output through the slow store"
began=$SECONDS; timeout 150 "$R" stop p >said 2>&1; code=$?
said="stop exited with $code after $((SECONDS - began)) s, and the pipeline is $("$R" status p --json | jq -r .state)"
((code == 0)) && right "$said"
wrong "$said: $(tail -n 1 said)"
