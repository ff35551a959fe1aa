#!/usr/bin/env python3
"""What the Python client adds to a request with no plan, and how many decisions an agent makes on one core.

Run it from the root of a checkout, on at least two cores. The agent has a lease, and the last core to itself."""

import asyncio
import os
import selectors
import socket
import statistics
import sys
import time

sys.dont_write_bytecode = True
sys.path[:0] = ["bench/cases", "clients/python/src"]
import ebb
import rig
from ebb import _wire

NAMES = [f"plan{i}" for i in range(16)]
REQUESTS = {
    "small": ({}, NAMES[:1]),
    "large": ({"hints": dict.fromkeys(NAMES, 0.5), "shards": range(64), "segment": "new"}, NAMES),
}
TIMES = 3000


def report(what, run, *request):
    """CPU time includes what the client does while baseline waits. A run that calls baseline directly is taken off."""
    cpu = []
    for through_ebb in (False, True):
        began = time.process_time()
        added = run(through_ebb, *request)
        cpu.append((time.process_time() - began) / TIMES * 1e6)
    cuts = [cut * 1e6 for cut in statistics.quantiles(added, n=100)]
    print(f"{what} adds {cuts[49]:.0f} us to the median and {cuts[98]:.0f} at p99, and {cpu[1] - cpu[0]:.0f} of CPU")


def with_threads(through_ebb, fields, plans):
    def baseline():
        began = time.perf_counter()
        time.sleep(0.001)
        return time.perf_counter() - began

    with ebb.Client(address) as client:
        assert client.wait_for_agent()
        for user in range(TIMES):
            if not through_ebb:
                baseline()
                continue
            began = time.perf_counter()
            result = client.do(ebb.Request(endpoint="home", user=user, **fields), baseline, dict.fromkeys(plans))
            yield time.perf_counter() - began - result.value


async def with_asyncio(through_ebb, fields, plans):
    async def baseline():
        began = time.perf_counter()
        await asyncio.sleep(0.001)
        return time.perf_counter() - began

    added = []
    async with ebb.aio.Client(address) as client:
        assert await client.wait_for_agent()
        for user in range(TIMES):
            if not through_ebb:
                await baseline()
                continue
            began = time.perf_counter()
            result = await client.do(ebb.Request(endpoint="home", user=user, **fields), baseline, dict.fromkeys(plans))
            added.append(time.perf_counter() - began - result.value)
    return added


def agent_cpu():
    with open(f"/proc/{agent.pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def decisions(sessions=32, seconds=5):
    """Each session has one request open at a time, so no two decisions share a read or a write."""
    ready, open_ids, made, shadow = selectors.DefaultSelector(), {}, 0, 0
    for _ in range(sessions):
        sock = socket.create_connection(("127.0.0.1", port))
        sock.sendall(_wire.GREETING)
        ready.register(sock, selectors.EVENT_READ)
    until, cpu = time.monotonic() + seconds, agent_cpu()
    while time.monotonic() < until:
        for key, _ in ready.select():
            shadow += b"shadow" in key.fileobj.recv(4096)
            made += 1
            end = _wire.end(open_ids.get(key.fd, 0), _wire.SERVED_BASELINE, 1, 0.01 + made % 100 / 1e4, 0, ())
            key.fileobj.send(end + _wire.begin(made, ebb.Request(endpoint="busy", user=made), 0, NAMES[:1]))
            open_ids[key.fd] = made
    each = (agent_cpu() - cpu) / made
    print(f"{made / seconds:.0f} decisions a second, at {each * 1e6:.0f} us each; {shadow / made:.0%} chose a plan")


*others, last = sorted(os.sched_getaffinity(0))
binary = rig.build_ebb()
os.sched_setaffinity(0, others)
config = "".join(f"  {name}: {{uses: {{model: 100us}}, mode: shadow}}\n" for name in NAMES)
relay = rig.server("pools: {model: {kind: opportunistic}}\nplans:\n" + config)
rig.proxy(rig.model("heavy", "0"), "--slots", 64, relay=relay)
port = rig.port()
address = f"127.0.0.1:{port}"
flags = "--relay", relay, "--listen", address, "--http", f"127.0.0.1:{rig.port()}"
agent = rig.start("agent", "taskset", "-c", last, binary, "agent", *flags)
rig.listening(port)
for size, request in REQUESTS.items():
    report(f"threads, {size}", lambda *args: list(with_threads(*args)), *request)
    report(f"asyncio, {size}", lambda *args: asyncio.run(with_asyncio(*args)), *request)
for _ in range(3):
    decisions()
