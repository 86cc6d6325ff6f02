"""PORT BROKER_PORT: forwards Kafka's requests. It holds a rewind's first records until the file "woken" exists."""
import asyncio
import os
import sys

PRODUCE = b"\0\0"
port, broker_port = map(int, sys.argv[1:])


async def pump(reader, writer, requests):
    try:
        while True:
            size = await reader.readexactly(4)
            frame = await reader.readexactly(int.from_bytes(size, "big"))
            if requests and frame.startswith(PRODUCE) and b"rewind-" in frame and not os.path.exists("paused"):
                open("paused", "w").close()
                while not os.path.exists("woken"):
                    await asyncio.sleep(0.1)
            writer.write(size + frame)
            await writer.drain()
    except (OSError, EOFError):
        writer.close()


async def serve(reader, writer):
    try:
        back, onward = await asyncio.open_connection("127.0.0.1", broker_port)
    except OSError:
        writer.close()
        return
    await asyncio.gather(pump(reader, onward, True), pump(back, writer, False))


async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


asyncio.run(main())
