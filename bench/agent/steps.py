#!/usr/bin/env python3
"""What one step of a Python plan takes, and what a loop's future takes once a plan has run.

Run it from the root of a checkout. The steps are empty local stages, so the time is all the client's own."""

import asyncio
import statistics
import sys
import time
import timeit

sys.dont_write_bytecode = True
sys.path[:0] = ["bench/cases", "clients/python/src"]
import ebb
import rig

PLANS = 300
took: dict[str, list[float]] = {}


def note(what: str, began: float) -> None:
    took.setdefault(what, []).append((time.perf_counter() - began) * 1e6)


def step() -> None:
    with ebb.local("here"):
        pass


def with_threads() -> None:
    def plan() -> None:
        began = time.perf_counter()
        step()
        note("a step on a thread", began)

    with ebb.Client(address) as client:
        while len(took.get("a step on a thread", ())) < PLANS:
            client.do(ebb.Request(endpoint="threads"), lambda: time.sleep(0.02), {"heavy": plan})


async def with_asyncio() -> None:
    async def in_a_task() -> None:
        step()

    async def plan() -> None:
        began = time.perf_counter()
        await asyncio.create_task(in_a_task())
        note("a step in a task", began)
        began = time.perf_counter()
        await asyncio.to_thread(step)
        note("a step under to_thread", began)

    async with ebb.aio.Client(address) as client:
        while len(took.get("a step under to_thread", ())) < PLANS:
            await client.do(ebb.Request(endpoint="asyncio"), lambda: asyncio.sleep(0.02), {"heavy": plan})
    each = min(timeit.repeat(asyncio.get_running_loop().create_future, number=100_000)) / 100_000
    print(f"baseline's create_future takes {each * 1e9:.0f} ns")


binary, port = rig.build_ebb(), rig.port()
relay = rig.server("pools: {here: {kind: local}}\nplans: {heavy: {mode: live, uses: {here: 100us}}}\n")
address = f"127.0.0.1:{port}"
rig.start("agent", binary, "agent", "--relay", relay, "--listen", address, "--http", f"127.0.0.1:{rig.port()}")
rig.listening(port)
with_threads()
asyncio.run(with_asyncio())
for what, times in took.items():
    print(f"{what} takes {statistics.median(times):.0f} us at the median")
