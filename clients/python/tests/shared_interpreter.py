"""Prints the p99 of requests that offer a plan, over that of requests that do not, where both only compute.

It counts the thread's CPU time, and takes each request's median of three tries, since a VM's pauses count as CPU time.
cmd/ebb/agent_test.go runs it.
"""

import asyncio
import statistics
import time

import ebb


async def compute(slices, seconds):
    for _ in range(slices):
        until = time.thread_time() + seconds
        while time.thread_time() < until:
            pass
        await asyncio.sleep(0)


async def main():
    client, began = ebb.aio.Client(), asyncio.Event()

    async def heavy():
        began.set()
        with ebb.local("here"):
            await compute(10, 0.0003)

    async def serve(n, plans):
        before = time.thread_time()
        await client.do(ebb.Request(user=n), lambda: compute(8 + n % 13, 0.0005), plans)
        took = time.thread_time() - before
        await asyncio.sleep(0.01)
        return took

    n = 0
    while not began.is_set():
        await serve(n := n + 1, {"heavy": heavy})
    tries = [[await serve(n, plans) for n in range(130) for plans in ({"heavy": heavy}, {})] for _ in range(3)]
    times = [statistics.median(request) for request in zip(*tries, strict=True)]
    on, off = (statistics.quantiles(times[side::2], n=100)[98] for side in (0, 1))
    print(on / off)


asyncio.run(asyncio.wait_for(main(), 60))
