"""Runs each arm on the same requests, with extra work on and off by turns, and prints the figures. Use run.sh."""

import argparse
import os
import queue
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import figures
from arms import SET_UPS
from fleet import FRONT, HERE, MODELS, PORTS, WEB, Fleet

CORES, SECONDS_AFTER_RECLAIM = 5, 4


class Options(argparse.Namespace):
    set_up: str
    arms: list[str]
    settings: list[str]
    seeds: list[int]
    rate: float
    warm: int
    seconds: int
    config: Path
    out: Path
    port: int


def parse() -> Options:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("set_up", nargs="?", default="tight", choices=SET_UPS)
    parser.add_argument("--arms", nargs="+", default=[], help="default: all of the set-up's")
    parser.add_argument("--settings", nargs="+", default=[], help="for arms without Ebb to take turns at; see front")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--rate", type=float, default=120, help="requests a second")
    parser.add_argument("--warm", type=int, default=20, help="seconds that are not measured")
    parser.add_argument("--seconds", type=int, default=60, help="that are measured; the replicas are then killed")
    parser.add_argument("--config", type=Path, default=HERE / "ebb.yaml")
    parser.add_argument("--out", type=Path, default=Path("runs"), help="for logs and records, within WORK")
    parser.add_argument("--port", type=int, default=15000, help=f"the first of {PORTS} for each {CORES} cores")
    options = parser.parse_args(namespace=Options())
    known = SET_UPS[options.set_up].arms
    if unknown := set(options.arms) - set(known):
        parser.error(f"{options.set_up} has no arm {', '.join(sorted(unknown))}; it has {', '.join(known)}")
    if len(os.sched_getaffinity(0)) < CORES:
        parser.error(f"the service needs {CORES} cores")
    options.arms = options.arms or list(known)
    return options


def run(options: Options, name: str, seed: int, cores: list[int], port: int) -> list[figures.Run]:
    set_up, out = SET_UPS[options.set_up], options.out / options.set_up / f"{name}-{seed}"
    arm, end = set_up.arms[name], options.warm + options.seconds
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    with Fleet(out, cores, port) as fleet:
        fleet.start_backends(set_up.replicas)
        if arm.with_ebb:
            fleet.start_ebb(set_up.replicas, options.config)
            names, serve, load = [name], ["ebb"], ["--ledger", fleet.address(WEB)]
        else:
            settings = options.settings or [arm.setting]
            names, load = [f"{name} {setting}" for setting in settings], []
            serve = ["timeout", "--replicas", fleet.address(*MODELS[: set_up.replicas])]
            serve += ["--settings", ",".join(settings), "--measure-for", f"{options.warm - 1}s"]
        front = ("front", "--address", fleet.address(FRONT))
        fleet.start("front", fleet.front_core, *front, *serve, "--side-call", set_up.side_call, *arm.prepare(fleet))
        fleet.until_it_works(fleet.get, FRONT, "/ready")

        load += ["--seed", str(seed), "--rate", str(options.rate), "--turns", str(len(names) + 1)]
        load += ["--seconds", str(end + SECONDS_AFTER_RECLAIM), "--out", str(out / "requests.jsonl")]
        loading = fleet.start("load", fleet.front_core, *front, "load", *load)
        time.sleep(options.warm)
        stolen = fleet.stolen_seconds()
        time.sleep(options.seconds + 0.5)
        stolen = (fleet.stolen_seconds() - stolen) / options.seconds
        if arm.with_ebb:
            (out / "status.txt").write_text(fleet.ask_ebb("status") + fleet.ask_ebb("explain", "--plan", "heavy"))
        fleet.reclaim()
        if loading.wait() != 0:
            sys.exit(f"the load failed; see {out / 'load.log'}")
    return figures.read(out, names, seed, options.warm, end, stolen)


def main() -> None:
    """Runs as many fleets at once as there are cores for."""
    options, cores = parse(), sorted(os.sched_getaffinity(0))
    places: queue.SimpleQueue[int] = queue.SimpleQueue()
    for place in range(len(cores) // CORES):
        places.put(place)

    def run_somewhere(name: str, seed: int) -> list[figures.Run]:
        place = places.get()
        try:
            return run(options, name, seed, cores[place * CORES :][:CORES], options.port + place * PORTS)
        finally:
            places.put(place)

    with ThreadPoolExecutor(places.qsize()) as pool:
        order = [(name, seed) for i, seed in enumerate(options.seeds) for name in options.arms[:: -1 if i % 2 else 1]]
        runs = [run for found in pool.map(run_somewhere, *zip(*order, strict=True)) for run in found]
    figures.print_runs(runs)
    figures.print_verdicts(runs, SET_UPS[options.set_up].replicas)
    if any(run.failed or run.wrong for run in runs):
        sys.exit("some requests failed, or had a wrong reply")


if __name__ == "__main__":
    main()
