"""link.py PORT TO: forwards on 127.0.0.1. Replies are late by the milliseconds in the file `delay`.
While the file `narrow` exists, requests share 200 kB/s, in the order that their bytes were accepted."""
import asyncio, os, sys, time
delay = free_at = 0
async def pump(reader, writer, late):
    global free_at
    queue = asyncio.Queue()
    async def send():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(max(0, due - time.monotonic()))
            if not data: return writer.close()
            writer.write(data)
    sending, data = asyncio.create_task(send()), True
    while data:
        try: data = await reader.read(1 << 20)
        except OSError: data = b""
        due = time.monotonic() + (delay if late else 0)
        if not late and os.path.exists("narrow"): due = free_at = max(due, free_at) + len(data) / 200_000
        queue.put_nowait((due, data))
    await sending
async def serve(reader, writer):
    back, forth = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    await asyncio.gather(pump(reader, forth, False), pump(back, writer, True))
async def main():
    global delay
    server = await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))
    while server:
        delay = int(open("delay").read() or 0) / 1000
        await asyncio.sleep(0.2)
asyncio.run(main())
