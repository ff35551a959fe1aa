#!/usr/bin/env python3
"""What each client adds to a request with no plan, and how many decisions an agent makes on one core.

Run it from the root of a checkout, on at least two cores. The agent has a lease, and the last core to itself."""

import asyncio
import os
import selectors
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[:0] = ["bench/cases", "clients/python/src"]
import ebb
import rig
from ebb import _wire

NAMES = [f"plan{i}" for i in range(16)]
SHARDS = range(64)
TIMES = 3000


def request_of(user: int, large: bool) -> ebb.Request:
    if large:
        return ebb.Request(endpoint="home", user=user, hints=dict.fromkeys(NAMES, 0.5), shards=SHARDS, segment="new")
    return ebb.Request(endpoint="home", user=user)


def report(what: str, run: Callable[[bool, bool], list[float]], large: bool) -> None:
    """CPU time includes what the client does while baseline waits. A run that calls baseline directly is taken off."""
    cpu = []
    for through_ebb in (False, True):
        began = time.process_time()
        added = run(through_ebb, large)
        cpu.append((time.process_time() - began) / TIMES * 1e6)
    cuts = [cut * 1e6 for cut in statistics.quantiles(added, n=100)]
    print(f"{what} adds {cuts[49]:.0f} us to the median and {cuts[98]:.0f} at p99, and {cpu[1] - cpu[0]:.0f} of CPU")


def with_threads(through_ebb: bool, large: bool) -> list[float]:
    def baseline() -> float:
        began = time.perf_counter()
        time.sleep(0.001)
        return time.perf_counter() - began

    added, plans = [], dict.fromkeys(NAMES if large else NAMES[:1], baseline)
    with ebb.Client(address) as client:
        assert client.wait_for_agent()
        for user in range(TIMES):
            if not through_ebb:
                baseline()
                continue
            began = time.perf_counter()
            result = client.do(request_of(user, large), baseline, dict(plans))
            added.append(time.perf_counter() - began - result.value)
    return added


async def with_asyncio(through_ebb: bool, large: bool) -> list[float]:
    async def baseline() -> float:
        began = time.perf_counter()
        await asyncio.sleep(0.001)
        return time.perf_counter() - began

    added, plans = [], dict.fromkeys(NAMES if large else NAMES[:1], baseline)
    async with ebb.aio.Client(address) as client:
        assert await client.wait_for_agent()
        for user in range(TIMES):
            if not through_ebb:
                await baseline()
                continue
            began = time.perf_counter()
            result = await client.do(request_of(user, large), baseline, dict(plans))
            added.append(time.perf_counter() - began - result.value)
    return added


def agent_cpu() -> float:
    with open(f"/proc/{agent.pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def decisions(sessions: int = 32, seconds: float = 3) -> None:
    """Each session has one request open at a time, so no two decisions share a read or a write."""
    ready, made, shadow = selectors.DefaultSelector(), 0, 0
    open_ids: dict[int, int] = {}
    for _ in range(sessions):
        sock = socket.create_connection(("127.0.0.1", port))
        sock.sendall(_wire.GREETING)
        ready.register(sock, selectors.EVENT_READ, sock)
    until, cpu = time.monotonic() + seconds, agent_cpu()
    while time.monotonic() < until:
        for key, _ in ready.select():
            shadow += b"shadow" in key.data.recv(4096)
            made += 1
            end = _wire.end(open_ids.get(key.fd, 0), _wire.SERVED_BASELINE, 1, 0.01 + made % 100 / 1e4, 0, {})
            key.data.send(end + _wire.begin(made, ebb.Request(endpoint="busy", user=made), 0, NAMES[:1]))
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
for size in ("small", "large"):
    report(f"threads, {size}", with_threads, size == "large")
    report(f"asyncio, {size}", lambda *args: asyncio.run(with_asyncio(*args)), size == "large")
sources = [Path("bench/agent/Speed.java"), *Path("clients/java/src/main").rglob("*.java")]
subprocess.run(["javac", "-d", rig.TMP, *sources], check=True)
subprocess.run(["java", "-cp", rig.TMP, "Speed", address], check=True)
for _ in range(3):
    decisions()
