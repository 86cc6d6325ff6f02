"""link.py PORT TO: forwards on 127.0.0.1. The file `link` holds: ms that replies to writes are late, the same for reads,
MB/s that requests share (0: no limit). While the file `stall` exists, no reply passes."""
import asyncio, os, sys, time
put = get = rate = free_at = 0; stall = False
async def serve(reader, writer):
    back, forth = await asyncio.open_connection("127.0.0.1", int(sys.argv[2])); writes = fresh = False
    async def up():
        nonlocal writes, fresh; global free_at
        while data := await reader.read(1 << 16):
            if data.startswith((b"PUT /", b"POST /", b"GET /", b"HEAD /", b"DELETE /")): writes = data[:1] == b"P"; fresh = True
            if rate:
                now = time.monotonic(); free_at = max(now - 0.02, free_at) + len(data) / rate
                await asyncio.sleep(max(0, free_at - now))
            forth.write(data); await forth.drain()
    async def down():
        nonlocal fresh
        while data := await back.read(1 << 20):
            if fresh and not data.startswith(b"HTTP/1.1 100"): fresh = False; await asyncio.sleep(put if writes else get)
            while stall: await asyncio.sleep(0.05)
            writer.write(data); await writer.drain()
    async def side(f):
        try: await f()
        except OSError: pass
        forth.close(); writer.close()
    await asyncio.gather(side(up), side(down))
async def main():
    global put, get, rate, stall
    server = await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))
    while server:
        try: a, b, c = map(float, open("link").read().split()); put, get, rate = a / 1e3, b / 1e3, c * 1e6
        except ValueError: pass
        stall = os.path.exists("stall"); await asyncio.sleep(0.1)
asyncio.run(main())
