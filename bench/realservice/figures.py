"""Reads runs' records, and prints their figures."""

import json
import math
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

LIMIT = 1.1  # of the p99 with extra work, over that without
WINDOW = 5  # seconds of each turn


@dataclass(frozen=True)
class Request:
    """A line of the load's record. See record in front/load.go."""

    at: float
    turn: int
    ms: float
    size: float
    plan: str
    reason: str
    right: bool
    gain: float
    in_model: int
    cutoff_ms: float
    baseline_ms: float
    queued_ms: float


@dataclass(frozen=True)
class Run:
    """One setting's turns in one run, beside the turns with no extra work."""

    name: str
    seed: int
    turns: int
    on: list[Request]
    off: list[Request]
    failed: int
    wrong: int
    stolen: float

    @property
    def gain(self) -> float:
        return float(np.mean([r.gain for r in self.on]))

    def windows(self) -> list[tuple[list[Request], list[Request]]]:
        """Returns the same requests with extra work and without, for each whole window."""

        def within(requests: list[Request], window: int) -> list[Request]:
            return [r for r in requests if r.at // (WINDOW * self.turns) == window]

        pairs = [(within(self.on, w), within(self.off, w)) for w in range(int(self.off[-1].at) // WINDOW)]
        return [(on, off) for on, off in pairs if on and len(on) == len(off)]

    def share(self, plan: str) -> float:
        return sum(r.plan == plan for r in self.on) / len(self.on)


def quantile(requests: list[Request], q: float) -> float:
    return float(np.quantile([r.ms for r in requests], q))


def over_limit(on: list[Request], off: list[Request]) -> int:
    limit = LIMIT * quantile(off, 0.99)
    return sum(r.ms > limit for r in on)


def broken(on: list[Request], off: list[Request]) -> bool:
    """Is the lab's test of a window."""
    return over_limit(on, off) > len(on) / 100 + 3 * math.sqrt(len(on) / 100)


def read(folder: Path, names: list[str], seed: int, start: float, end: float, stolen: float) -> list[Run]:
    """Returns a Run for each name, which had the turns from 1 up. Failed and wrong replies count at any time."""
    whole = [Request(**json.loads(line)) for line in (folder / "requests.jsonl").read_text().splitlines()]
    turns = [[r for r in whole if r.turn == turn and start <= r.at < end] for turn in range(len(names) + 1)]
    failed = sum(not r.plan for r in whole)
    wrong = sum(not r.right for r in whole) - failed
    return [
        Run(name, seed, len(turns), on, turns[0], failed, wrong, stolen)
        for name, on in zip(names, turns[1:], strict=True)
    ]


def print_runs(runs: list[Run]) -> None:
    print(f"{'arm':24}seed   gain  heavy   deep  p50 ms  p99 ms  p99 off  ratio  failed  wrong  stolen")
    for r in sorted(runs, key=lambda r: (r.name, r.seed)):
        p99, off = quantile(r.on, 0.99), quantile(r.off, 0.99)
        print(
            f"{r.name:24}{r.seed:4}{r.gain:7.3f}{r.share('heavy'):7.1%}{r.share('deep'):7.1%}"
            f"{quantile(r.on, 0.5):8.1f}{p99:8.1f}{off:9.1f}{p99 / off:7.2f}{r.failed:8}{r.wrong:7}{r.stolen:8.1%}"
        )


def print_reasons(name: str, requests: list[Request], replicas: int) -> None:
    """Says how requests ended, and in brackets how many of those arrived while a replica had no call awaited."""
    ended = Counter(r.reason for r in requests)
    idle = Counter(r.reason for r in requests if r.in_model < replicas)
    shares = (f"{why} {n / len(requests):.1%} ({idle[why] / len(requests):.1%})" for why, n in ended.most_common())
    print(f"{name}: cutoff {np.mean([r.cutoff_ms for r in requests]):.1f} ms;", ", ".join(shares))


def print_verdicts(runs: list[Run], replicas: int) -> None:
    """Pools each arm's runs. An arm keeps p99 if at most 1% of its requests pass their own run's limit."""
    arms = {name: [r for r in runs if r.name == name] for name in sorted({r.name for r in runs})}
    for name, own in arms.items():
        print_reasons(name, [request for r in own for request in r.on], replicas)
    for name, own in arms.items():
        over = sum(over_limit(r.on, r.off) for r in own) / sum(len(r.on) for r in own)
        windows = [broken(*window) for r in own for window in r.windows()]
        print(
            f"{name}: {'keeps' if over <= 0.01 else 'misses'} p99, with {over:.2%} over the limit;",
            f"{sum(windows)} of {len(windows)} windows broken; gain {np.mean([r.gain for r in own]):.4f}",
        )
