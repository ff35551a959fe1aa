"""Follows docs/twin.md with the FAISS and LightGBM hosts, and then kills and hangs the twins under load.

Run it on four cores, in the folder that ../realservice/run.sh has set up, with its Python, `ebb` and `front`:

    PYTHONPATH=bench/realservice python bench/twin/drill.py FIRST_PORT
"""

import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from fleet import FRONT, HOSTS, RESERVED_POOLS, Fleet

PHASE_SECONDS = 12
CONFIG = """
pools: {retrieval: {kind: reserved}, ranking: {kind: reserved}}
plans: {deep: {version: v1, uses: {retrieval: 8ms, ranking: 8ms}, mode: live}}
"""


def sidecars(fleet: Fleet) -> list[int]:
    return [fleet.running[f"{pool}-twin"].pid for pool in RESERVED_POOLS]


def children(pids: list[int]) -> list[int]:
    lists = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/children"))
    return [int(child) for path in lists for child in path.read_text().split()]


def copies(fleet: Fleet) -> list[int]:
    keepers = children(sidecars(fleet))
    return children(keepers)


def send(number: signal.Signals, pids: list[int]) -> None:
    for pid in pids:
        os.kill(pid, number)


def main() -> None:
    out = Path(tempfile.mkdtemp(dir="."))
    (out / "ebb.yaml").write_text(CONFIG)
    with Fleet(out, sorted(os.sched_getaffinity(0)), int(sys.argv[1])) as fleet:
        fleet.start_backends(replicas=0)
        fleet.start_ebb(0, out / "ebb.yaml")
        fleet.start_twins()
        front = ("front", "--address", fleet.address(FRONT))
        fleet.start(
            "front", fleet.front_core, *front, "ebb", "--deep", "--side-call", "20ms", "--hosts", fleet.address(*HOSTS)
        )
        fleet.until_it_works(fleet.get, FRONT, "/ready")
        phases: list[tuple[str, Callable[[], None]]] = [
            ("start", lambda: None),
            ("steady", lambda: None),
            ("copies killed", lambda: send(signal.SIGKILL, copies(fleet))),
            ("steady", lambda: None),
            ("copies hung", lambda: send(signal.SIGSTOP, copies(fleet))),
            ("sidecars hung", lambda: send(signal.SIGSTOP, sidecars(fleet))),
            ("sidecars woken", lambda: send(signal.SIGCONT, sidecars(fleet))),
            ("sidecars killed", lambda: send(signal.SIGKILL, sidecars(fleet))),
            ("started again", fleet.start_twins),
            ("steady", lambda: None),
        ]
        length = PHASE_SECONDS * len(phases)
        load = fleet.start(
            "load",
            fleet.front_core,
            *front,
            "load",
            "--rate",
            120,
            "--turns",
            999,
            "--seconds",
            length,
            "--out",
            out / "requests",
        )
        for _, begin in phases:
            begin()
            time.sleep(PHASE_SECONDS)
        load.wait()

    requests = [json.loads(line) for line in (out / "requests").read_text().splitlines()]
    for i, (name, _) in enumerate(phases):
        these = [r for r in requests if r["at"] // PHASE_SECONDS == i]
        deep, wrong = sum(r["plan"] == "deep" for r in these), sum(not r["right"] for r in these)
        p99 = sorted(r["ms"] for r in these)[len(these) * 99 // 100]
        print(
            f"{name:16} {len(these)} requests, {deep / len(these):4.0%} deep, {wrong} failed or wrong, p99 {p99:.0f} ms"
        )
    if not all(r["right"] for r in requests):
        sys.exit(f"see the logs in {out}")


if __name__ == "__main__":
    main()
