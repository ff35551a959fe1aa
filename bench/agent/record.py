#!/usr/bin/env python3
"""What `record` adds to a request, in Python and in Java. Run it from the root of a checkout. It needs no agent."""

import logging
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "clients/python/src")
import ebb


def report(what: str, times: int) -> None:
    took = []
    for number in range(times):
        token, began = f"{what}{number:070}", time.perf_counter()
        client.record(token, 1)
        took.append((time.perf_counter() - began) * 1e6)
        time.sleep(0.001)
    cuts = statistics.quantiles(took, n=100)
    print(f"python, {what}: {cuts[49]:.0f} us at the median, {cuts[98]:.0f} at p99, and {took[0]:.0f} for the first")


def compute() -> None:
    while not done.is_set():
        pass


logging.disable()
with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as work, socket.socket() as no_agent:
    no_agent.bind(("127.0.0.1", 0))
    os.environ.update(EBB_AGENT=f"127.0.0.1:{no_agent.getsockname()[1]}", EBB_SPOOL=work + "/java")
    os.environ["XDG_STATE_HOME"] = work  # Or this machine's own outcomes would be sent.
    sources = [Path("bench/agent/Recording.java"), *Path("clients/java/src/main").rglob("*.java")]
    subprocess.run(["javac", "-d", work, *sources], check=True)
    subprocess.run(["java", "-cp", work, "Recording"], check=True, stderr=subprocess.DEVNULL)
    os.environ["EBB_SPOOL"] = work + "/python"
    client, done = ebb.Client(), threading.Event()
    report("alone", 3000)
    threading.Thread(target=compute).start()
    report("beside a thread that computes", 500)
    done.set()
sys.stdout.flush()
os._exit(0)  # A normal exit would save the outcomes again.
