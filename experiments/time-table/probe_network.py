"""Measures the delay that machines and their network add, without any code of the product.

Without arguments, echoes each byte. With HOSTs, sends one byte to all of them every 50 ms, and
prints the time of the median and the slowest echo as JSON. Both run at real-time priority, so they
wait for no other process.
"""

import asyncio
import json
import os
import sys
import time

PORT = 6_999
INTERVAL_SECONDS = 0.05


async def echo_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(64):
        writer.write(data)


async def probe_hosts(hosts: list[str]) -> None:
    connections = [(*await asyncio.open_connection(host, PORT), asyncio.Lock()) for host in hosts]

    async def time_echo(index: int, start: float) -> tuple[float, str]:
        reader, writer, lock = connections[index]
        writer.write(b"x")
        async with lock:
            await reader.readexactly(1)
        return round((time.time() - start) * 1e3, 1), hosts[index]

    async def print_round(start: float) -> None:
        echoes = sorted(await asyncio.gather(*(time_echo(i, start) for i in range(len(hosts)))))
        median_ms, (last_ms, host) = echoes[len(echoes) // 2][0], echoes[-1]
        line = {"time": start, "median_ms": median_ms, "last_ms": last_ms, "host": host}
        print(json.dumps(line), flush=True)

    async with asyncio.TaskGroup() as rounds:
        while True:
            rounds.create_task(print_round(time.time()))
            await asyncio.sleep(INTERVAL_SECONDS)


async def serve_echoes() -> None:
    await (await asyncio.start_server(echo_bytes, "0.0.0.0", PORT)).serve_forever()


os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
asyncio.run(probe_hosts(sys.argv[1:]) if sys.argv[1:] else serve_echoes())
