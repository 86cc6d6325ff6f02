"""delay.py FILE PORT...: forwards each port of 127.0.0.2 to 127.0.0.1, delaying each way by the milliseconds in FILE."""
import asyncio, sys, time
delay = 0

async def pump(reader, writer):
    queue = asyncio.Queue()
    async def send():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(max(0, due - time.monotonic()))
            if not data:
                return writer.close()
            writer.write(data)
    sending, data = asyncio.create_task(send()), True
    while data:
        try:
            data = await reader.read(1 << 20)
        except OSError:
            data = b""
        queue.put_nowait((time.monotonic() + delay, data))
    await sending

async def serve(reader, writer):
    try:
        back, forth = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1])
    except OSError:
        return writer.close()
    await asyncio.gather(pump(reader, forth), pump(back, writer))

async def main():
    global delay
    servers = [await asyncio.start_server(serve, "127.0.0.2", int(port)) for port in sys.argv[2:]]
    while servers:
        delay = int(open(sys.argv[1]).read() or 0) / 1000
        await asyncio.sleep(0.2)

asyncio.run(main())
