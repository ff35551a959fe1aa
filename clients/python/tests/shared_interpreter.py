"""Prints the p99 of requests that offer a plan, over that of requests that do not, where both only compute.

A request's time is all that was computed during it, plus the median of the thread's other CPU time in such requests.
The clock alone would not do: a VM's pauses count as CPU time, and one moves p99. cmd/ebb/agent_test.go runs it.
"""

import asyncio
import statistics
import time

import ebb

computed = []  # in seconds


async def compute(slices, seconds):
    for _ in range(slices):
        until = time.thread_time() + seconds
        while time.thread_time() < until:
            pass
        computed.append(seconds)
        await asyncio.sleep(0)


def p99(requests):
    work, other = zip(*requests, strict=True)
    return statistics.quantiles(work, n=100)[98] + statistics.median(other)


async def main():
    client, began = ebb.aio.Client(), asyncio.Event()

    async def heavy():
        began.set()
        with ebb.local("here"):
            await compute(10, 0.0003)

    async def serve(n, plans):
        computed.clear()
        before = time.thread_time()
        await client.do(ebb.Request(user=n), lambda: compute(8 + n % 13, 0.0005), plans)
        took, work = time.thread_time() - before, sum(computed)
        await asyncio.sleep(0.01)
        return work, took - work

    n = 0
    while not began.is_set():
        await serve(n := n + 1, {"heavy": heavy})
    pairs = [(await serve(n, {"heavy": heavy}), await serve(n, {})) for n in range(130)]
    on, off = map(p99, zip(*pairs, strict=True))
    print(on / off)


asyncio.run(asyncio.wait_for(main(), 60))
