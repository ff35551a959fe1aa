"""Starts and stops the service's processes, on five cores."""

import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Self

import numpy as np
import redis

HERE = Path(__file__).resolve().parent

# Ports, as offsets from a fleet's first. A backend's proxy has ports at the last three offsets from the backend's.
REDIS, FRONT, SERVER, RELAY, WEB = range(5)
HOSTS, IDLE_HOSTS, MODELS = (10, 11), (12, 13), (14, 15)
PROXY_WEB, PROXY_BASELINE, PROXY_LANE = 10, 20, 30
PORTS = 50

RESERVED_POOLS = ("retrieval", "ranking")


class Fleet:
    """One run's processes. Redis, the load and the front end share the first core, and each host has its own."""

    def __init__(self, out: Path, cores: list[int], first_port: int) -> None:
        self.out, self.cores, self.first_port = out, cores, first_port
        self.front_core, self.reserved_cores, self.spare_cores = cores[0], cores[1:3], cores[3:]
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = os.environ | {"EBB_RELAYS": self.address(RELAY), "EBB_SERVERS": self.address(SERVER)}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.running)

    def address(self, *offsets: int) -> str:
        return ",".join(f"127.0.0.1:{self.first_port + offset}" for offset in offsets)

    def get(self, offset: int, path: str = "/", body: bytes | None = None) -> bytes:
        url = f"http://{self.address(offset)}{path}"
        request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
        with urllib.request.urlopen(request, timeout=5) as response:
            answer: bytes = response.read()
        return answer

    def start(self, name: str, core: int, *command: str | int | Path) -> subprocess.Popen[bytes]:
        with (self.out / f"{name}.log").open("a") as log:
            self.running[name] = subprocess.Popen(
                ["taskset", "-c", str(core), *map(str, command)],
                stdout=log,
                stderr=log,
                env=self.environment,
                process_group=0,
            )
        return self.running[name]

    def until_it_works(self, attempt: Callable[..., object], *arguments: object) -> None:
        deadline = time.monotonic() + 120
        while True:
            try:
                attempt(*arguments)
                return
            except (OSError, redis.RedisError):
                if time.monotonic() > deadline or any(p.poll() is not None for p in self.running.values()):
                    raise SystemExit(f"the service did not start; see the logs in {self.out.resolve()}") from None
                time.sleep(0.1)

    def kill(self, *names: str) -> None:
        ending = [self.running.pop(name) for name in names if name in self.running]
        for process in ending:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        for process in ending:
            process.wait()

    def start_backends(self, replicas: int) -> None:
        """Starts the heavy model's replicas, Redis and both reserved hosts."""
        for i in range(replicas):
            serve = ("mlflow", "models", "serve", "--env-manager", "local", "-m", "data/heavy")
            self.start(f"model{i}", self.spare_cores[i], *serve, "-p", self.first_port + MODELS[i])
        port = self.first_port + REDIS
        self.start("redis", self.front_core, "redis-server", "--port", port, "--bind", "127.0.0.1", "--save", "")
        store, features = redis.Redis(port=port), np.load("data/features.npy")
        self.until_it_works(store.ping)
        for batch in np.array_split(np.arange(len(features)), 20):
            store.mset({str(item): features[item].tobytes() for item in batch})
        self.start_hosts(HOSTS)
        for model in MODELS[:replicas]:
            self.until_it_works(self.get, model, "/invocations", Path("data/warmup.json").read_bytes())

    def start_hosts(self, offsets: tuple[int, int], *wrapper: str) -> None:
        for pool, core, offset in zip(RESERVED_POOLS, self.reserved_cores, offsets, strict=True):
            ports = (self.first_port + offset, self.first_port + REDIS)
            self.start(f"{pool}{offset}", core, *wrapper, "python", HERE / "host.py", pool, *ports)
        for offset in offsets:
            self.until_it_works(self.get, offset)

    def start_ebb(self, replicas: int, config: Path) -> None:
        """Starts Ebb's server, on a spare core if one is left and otherwise the front end's, and replicas' proxies."""
        self.start(
            "server",
            [*self.spare_cores, self.front_core][replicas],
            *("ebb", "server", "--bootstrap", "--config", config, "--data", self.out / "ebb-data"),
            *("--listen", self.address(SERVER), "--relay-listen", self.address(RELAY), "--http", self.address(WEB)),
        )
        self.until_it_works(self.get, WEB, "/readyz")
        for i in range(replicas):
            warmup = ("--warmup", "/invocations", "--warmup-body", "data/warmup.json")
            self.start_proxy("model", self.spare_cores[i], MODELS[i], "--slots", "1", "--health", "/ping", *warmup)

    def start_proxy(self, pool: str, core: int, backend: int, *flags: str) -> None:
        self.start(
            f"proxy{backend}",
            core,
            *("ebb", "proxy", "--pool", pool, "--backend", f"http://{self.address(backend)}"),
            *("--listen", self.address(backend + PROXY_LANE), "--http", self.address(backend + PROXY_WEB), *flags),
        )
        self.until_it_works(self.get, backend + PROXY_WEB, "/readyz")

    def start_twins(self) -> None:
        """Starts a twin beside each reserved host, as docs/twin.md says. It moves to that host's core by itself."""
        for pool, host, copy in zip(RESERVED_POOLS, HOSTS, IDLE_HOSTS, strict=True):
            self.start(
                f"{pool}-twin",
                self.front_core,
                *("ebb", "twin", "--pool", pool, "--beside", f":{self.first_port + host}"),
                *("--backend", f"http://{self.address(copy)}", "--http", self.address(copy + PROXY_WEB), "--"),
                *("python", HERE / "host.py", pool, self.first_port + copy, self.first_port + REDIS),
            )

    def reclaim(self) -> None:
        """Takes the replicas away with no notice, and their proxies with them."""
        self.kill(*(name for i, model in enumerate(MODELS) for name in (f"model{i}", f"proxy{model}")))

    def ask_ebb(self, *arguments: str) -> str:
        command = ["taskset", "-c", str(self.front_core), "ebb", *arguments]
        done = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        return done.stdout + done.stderr

    def stolen_seconds(self) -> float:
        """Returns what the hypervisor has taken from the mean core since the machine started."""
        rows = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
        return float(np.mean([int(rows[f"cpu{core}"][8]) for core in self.cores])) / os.sysconf("SC_CLK_TCK")
