"""Starts the recommender and Ebb, and compares each phase with the same requests when extra work is off."""

import argparse
import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import numpy as np
import redis

import data
from train import train

HERE = Path(__file__).resolve().parent
REPLICAS = 2
# On one machine, the replicas and Ebb's server need cores that baseline does not use.
CORES = sorted(os.sched_getaffinity(0))
SPARE = CORES[-max(1, len(CORES) * 2 // 5) :]


class Demo(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self.options, self.addresses = options, (f"127.0.0.1:{port}" for port in itertools.count(options.first_port))
        self.mixed = self.enhanced = 0
        self.replicas: list[subprocess.Popen[bytes]] = []

    def start(self, name: str, *command: object, pipe: bool = False) -> subprocess.Popen[bytes]:
        cores = SPARE if name in ("heavy", "proxy", "server") else CORES[: -len(SPARE)] or CORES
        command = "taskset", "-c", ",".join(map(str, cores)), *command
        with open(f"{name}.log", "ab") as log:
            output = subprocess.PIPE if pipe else log
            process = self.enter_context(subprocess.Popen(list(map(str, command)), stdout=output, stderr=log))
        self.callback(process.kill)
        return process

    def serve(self, name: str, address: str, *command: object) -> subprocess.Popen[bytes]:
        process, (host, port) = self.start(name, *command), address.split(":")
        while process.poll() is None:
            with contextlib.suppress(OSError), socket.create_connection((host, int(port))):
                return process
            time.sleep(0.05)
        sys.exit(f"{name} did not start")

    def set_up(self, likes: data.Ints) -> None:
        store, self.light = next(self.addresses), next(self.addresses)
        self.redis_url = f"redis://{store}"
        self.serve("redis", store, "redis-server", "--bind", "127.0.0.1", "--port", store.split(":")[1], "--save", "")
        train(likes, redis.Redis.from_url(self.redis_url), Path())
        self.serve("light", self.light, sys.executable, HERE / "model_server.py", "light", self.light)

        server, relay, agent = itertools.islice(self.addresses, 3)
        os.environ.update(EBB_SERVERS=server, EBB_RELAYS=relay, EBB_AGENT=agent)
        self.ebb("server", "--bootstrap", "--config", HERE / "ebb.yaml", "--listen", server, "--relay-listen", relay)
        self.ebb("agent")
        for heavy in itertools.islice(self.addresses, REPLICAS):
            self.replicas.append(self.serve("heavy", heavy, sys.executable, HERE / "model_server.py", "heavy", heavy))
            self.replicas.append(self.ebb("proxy", "--pool", "spare", "--backend", f"grpc://{heavy}", "--slots", 12))

    def ebb(self, command: str, *flags: object) -> subprocess.Popen[bytes]:
        web = next(self.addresses)
        return self.serve(command, web, "./ebb", command, "--http", web, *flags)

    def fill_redis(self) -> subprocess.Popen[bytes]:
        """Starts another client, which keeps Redis busy for about half of the time."""
        script = "for i = 1, 250000 do end"
        return self.start("neighbor", "redis-cli", "-u", self.redis_url, "-r", -1, "-i", 0.001, "eval", script, 0)

    def kill_replicas(self) -> None:
        for replica in self.replicas:
            replica.kill()

    def phase(self, name: str, reference: float = 0, halfway: Callable[[], object] = lambda: None) -> float:
        """Prints a row, and returns its p99."""
        o, script = self.options, (sys.executable, HERE / "worker.py", self.light, self.redis_url)
        load = o.seconds, o.rate, o.side_call_ms / 1000
        workers = [self.start("worker", *script, seed, *load, pipe=True) for seed in range(o.workers)]
        time.sleep(o.seconds / 2 + 2)
        halfway()
        replies = [json.loads(line) for worker in workers for line in worker.communicate()[0].splitlines()]
        if any(worker.returncode for worker in workers) or not replies:
            sys.exit("a request failed")
        p50, p99 = np.percentile([took * 1000 for took, *_ in replies], [50, 99])
        served = Counter(plan for _, reason, plan, _ in replies if reason == "enhanced")
        others = Counter(reason for _, reason, *_ in replies if reason != "enhanced")
        self.mixed += sum(mixed for *_, mixed in replies)
        self.enhanced += served.total()
        print(
            f"{name:24}{p50:7.1f}{p99:8.1f}{f'{p99 / reference:.2f}' if reference else '':>9}",
            f"{served['heavy'] / len(replies):6.0%}{served['deep'] / len(replies):6.0%} ",
            ", ".join(f"{reason} {count / len(replies):.0%}" for reason, count in others.most_common(3)),
            flush=True,
        )
        return float(p99)

    def play(self) -> None:
        print(f"{'':24} P50 MS  P99 MS  P99/OFF  HEAVY  DEEP  THE REST")
        subprocess.run(["./ebb", "stop", "--wait", "--reason", "reference"], check=True, capture_output=True)
        off = self.phase("extra work off")
        neighbor = self.fill_redis()
        off_and_busy = self.phase("off, Redis busy")
        neighbor.kill()
        subprocess.run(["./ebb", "resume"], check=True, stdout=subprocess.DEVNULL)
        self.phase("on, ramping up", off)
        self.phase("on", off)
        neighbor = self.fill_redis()
        self.phase("on, Redis busy", off_and_busy)
        neighbor.kill()
        self.phase("replicas killed halfway", off, self.kill_replicas)
        print(f"\nNo request failed, and {self.mixed} feeds mixed two models. Value is in clicks a feed:\n", flush=True)
        subprocess.run(["./ebb", "value"], check=True)
        if self.mixed or not self.enhanced:
            sys.exit("a feed was mixed, or none was enhanced")


def main() -> None:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    parser.add_argument("--ratings", type=Path, help="a file of users, items and ratings, in place of made-up data")
    parser.add_argument("--seconds", type=float, default=20, help="for each of the six phases")
    parser.add_argument("--workers", type=int, default=3, help="the front end's processes")
    parser.add_argument("--rate", type=float, default=25, help="requests a second for each worker")
    parser.add_argument("--side-call-ms", type=float, default=15, help="the median time of baseline's side call")
    parser.add_argument("--first-port", type=int, default=8720, help="it uses 11 ports on loopback")
    options = parser.parse_args()
    try:
        for port in range(options.first_port, options.first_port + 11):
            socket.create_server(("127.0.0.1", port)).close()  # Never write to a Redis that is not the demo's own.
        likes = data.from_file(options.ratings) if options.ratings else data.made_up()
    except (OSError, ValueError) as error:
        parser.error(str(error))
    os.chdir(os.environ["WORK"])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with Demo(options) as demo:
        demo.set_up(likes)
        demo.play()


if __name__ == "__main__":
    main()
