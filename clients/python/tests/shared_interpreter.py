"""Prints the p99 of requests that offer a plan, over that of requests that do not, where both only compute.

Then it prints the same for two sets of requests that offer none.

It counts the thread's CPU time. A VM's pauses count as that too, so it leaves out what a busy loop runs past its end.
No code of Ebb's runs in such a loop. cmd/ebb/agent_test.go runs it.
"""

import asyncio
import statistics
import time

import ebb

overruns = []  # in seconds


async def compute(slices, seconds):
    for _ in range(slices):
        until = time.thread_time() + seconds
        while (now := time.thread_time()) < until:
            pass
        overruns.append(now - until)
        await asyncio.sleep(0)


async def main():
    client, began = ebb.aio.Client(), asyncio.Event()

    async def heavy():
        began.set()
        with ebb.local("here"):
            await compute(10, 0.0003)

    async def serve(n, plans):
        overruns.clear()
        before = time.thread_time()
        await client.do(ebb.Request(user=n), lambda: compute(8 + n % 13, 0.0005), plans)
        took = time.thread_time() - before - sum(overruns)
        await asyncio.sleep(0.01)
        return took

    n = 0
    while not began.is_set():
        await serve(n := n + 1, {"heavy": heavy})
    turns = [(await serve(n, {"heavy": heavy}), await serve(n, {}), await serve(n, {})) for n in range(390)]
    on, off, null = (statistics.quantiles(times, n=100)[98] for times in zip(*turns, strict=True))
    print(on / off, null / off)


asyncio.run(asyncio.wait_for(main(), 60))
