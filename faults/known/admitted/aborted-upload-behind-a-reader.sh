#!/usr/bin/env bash
# A reader deletes the files of an S3 folder, in a bucket with no versioning. The leader dies between an epoch's mark and the request that completes its upload, and that one upload is aborted while it is down.
# The next leader finds the bucket just as if the file had been shown and taken, so it goes on, and the records are lost.
# Right: every record arrives, or the output stops and asks. With CONTROL=1, the upload is left alone.
# With TWIN=1, the server gets the request before the leader dies, and the reader takes the file. Each run prints what the next leader can find, and the twin's is the same. The twin must not ask.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
source "$HERE/common.sh"
cat >link.py <<'PY'
"""Forwards connections. Once the file `armed` names a process, kills that at the next request to complete an upload, and notes its target."""
import asyncio, os, re, sys

async def pump(reader, writer):
    try:
        while data := await reader.read(1 << 20):
            request = re.match(rb"POST (\S*/p-e\d+\S*uploadId=\S*)", data)
            if request and os.path.exists("armed"):
                if os.environ.get("TWIN"):
                    writer.write(data)
                    while b"</Complete" not in data: writer.write(data := await reader.read(1 << 20))
                os.kill(int(open("armed").read()), 9)
                os.unlink("armed")
                await asyncio.sleep(2)
                open("target", "wb").write(request[1])
                break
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
start_minio bucket; port=$(free_port)
python3 link.py "$port" "${S3##*:}" & STARTED+=($!)
s3() { curl -fsS --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$@"; }
keys() { s3 "$S3/bucket?$1" | grep -oP '(?<=<Key>)[^<]*'; }
mkdir taken
take() {
  for key in $(keys list-type=2 | grep ^out/p-e); do s3 "$S3/bucket/$key" >>taken/lines && s3 -X DELETE "$S3/bucket/$key"; done
  has_lines "$1" taken
}
build_copy; seq 1 10 | arrive 1.jsonl; up 1 --memory 64m
submit copy.jar --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out "out=s3://bucket/out?endpoint=http://127.0.0.1:$port"
within 60 take 10 || broken "no output"
cp c/node-0/pid arming && mv arming armed; seq 11 20 | arrive 11.jsonl
within 60 test -s target || broken "the leader never tried to show its file"
if [ -n "${TWIN:-}" ]; then
  take 20 || broken "the file was not shown"
elif [ -z "${CONTROL:-}" ]; then
  s3 -X DELETE "$S3$(<target)" || broken "no upload to abort"
fi
echo "objects: $(keys list-type=2 | xargs); uploads: $(keys uploads= | xargs)"
up 1; seq 21 30 | arrive 21.jsonl
asks() { field problem | grep -q "can't tell"; }
settled() { take 30 || { [ -z "${TWIN:-}" ] && asks; }; }
within 25 settled && right "$(wc -l <taken/lines) lines arrived, and the problem is '$(field problem)'"
[ -n "${TWIN:-}" ] && asks && wrong "the output stopped after a plain kill"
grep -qx 30 taken/lines || broken "the output did not go on"
wrong "expected 30 lines or a question; got $(wc -l <taken/lines), and the problem is '$(field problem)'"
