"""link.py PORT TO: forwards on 127.0.0.1 with no limit on bandwidth. Replies are late by the milliseconds in the file `delay`. It counts PUTs in `puts`."""
import asyncio, sys, time
delay = puts = 0
async def pump(reader, writer, late):
    global puts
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
        puts += data.startswith(b"PUT ")
        queue.put_nowait((time.monotonic() + (delay if late and not data.startswith(b"HTTP/1.1 100") else 0), data))
    await sending
async def serve(reader, writer):
    back, forth = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    await asyncio.gather(pump(reader, forth, False), pump(back, writer, True))
async def main():
    global delay
    server = await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))
    while server:
        delay = int(open("delay").read() or 0) / 1000
        open("puts", "w").write(str(puts))
        await asyncio.sleep(0.2)
asyncio.run(main())
