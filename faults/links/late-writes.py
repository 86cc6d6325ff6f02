"""late-writes.py PORT TO: forwards HTTP on 127.0.0.1. The file `delay` says by how many milliseconds replies are late, to writes and to reads."""
import asyncio, sys
async def serve(reader, writer):
    back, forth = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    asked = None
    async def up():
        nonlocal asked
        while data := await reader.read(1 << 16):
            if data.startswith((b"PUT /", b"POST /", b"GET /", b"HEAD /", b"DELETE /")): asked = 0 if data[:1] == b"P" else -1
            forth.write(data)
            await forth.drain()
    async def down():
        nonlocal asked
        while data := await back.read(1 << 20):
            if asked is not None and not data.startswith(b"HTTP/1.1 100"):
                millis, asked = (open("delay").read().split() or [0])[asked], None
                await asyncio.sleep(int(millis) / 1000)
            writer.write(data)
            await writer.drain()
    async def until_closed(pump):
        try: await pump()
        except OSError: pass
        forth.close()
        writer.close()
    await asyncio.gather(until_closed(up), until_closed(down))
async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()
asyncio.run(main())
