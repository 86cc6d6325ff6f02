#!/usr/bin/env bash
# One of two outputs has been away, and is working off its epochs. The leader is then drained.
# Right: the other output goes on meanwhile. CONTROL=1 leaves the drain out.
# Marks: race
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Two.java <<'J'
package com.example;
import dev.reprise.api.*;
public final class Two implements PipelineDefinition {
  public record Item(long id) {}
  public void define(Pipeline p) { var items = p.read("in", Item.class).untimed(); items.writeTo("near"); items.writeTo("far"); }
}
J
build two Two; start_minio bucket; port=$(free_port)
python3 - "$port" "${S3##*:}" <<'P' & STARTED+=($!)
import asyncio, os, sys
async def copy(source, target, slowed):
    try:
        while data := await source.read(1 << 20):
            if slowed and data.startswith(b"HTTP/1.1 ") and not data.startswith(b"HTTP/1.1 100"):
                while os.path.exists("away"): await asyncio.sleep(0.1)
                await asyncio.sleep(0.15 if os.path.exists("slow") else 0)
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
up 2; mkdir in; echo '{"id":0}' >in/a.jsonl
for n in $(seq 3000); do echo "{\"id\":$n}" >>in/a.jsonl; sleep 0.1; done & STARTED+=($!)
"$R" submit two.jar --name p --parallelism 2 --epoch 250ms --in "in=in?follow=true" --out near=near \
  --out "far=s3://bucket/far?endpoint=http://127.0.0.1:$port" >said 2>&1 || broken "$(<said)"
within 40 has_lines 30 near || broken "no output"
touch away; sleep 30; touch slow; rm away; sleep 8
"$R" status p --json >status; lacks=$(jq '.epoch - .published' status); ((lacks > 50)) || broken "the output lacks only $lacks epochs"
[ -n "${CONTROL:-}" ] || { "$R" drain "$(jq -r .leader status)" >drain.log 2>&1 & STARTED+=($!); }
sleep 10; before=$(cat near/* | wc -l); sleep 40; gained=$(($(cat near/* | wc -l) - before))
((gained > 0)) && right "the other output gained $gained lines in 40 s"
wrong "the other output gained no line in 40 s. $("$R" status p | grep '^p\|problem\|epochs\|output ')"
