"""Loads three ledger nodes while it kills and pauses them, and compares `ebb value` with DuckDB on the export, and with --scan.

It then restores a backup into a new group, under the same faults, and compares again.
Usage: python3 faults.py EBB TALLIES FIRST_PORT SEED [flags of tallies]. EBB and TALLIES are the built programs. It needs duckdb.
"""

import collections
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time

import duckdb

ebb, tallies, port, seed, *flags = sys.argv[1:]
random.seed(seed)
addrs = [f"127.0.0.1:{int(port) + i}" for i in range(3)]
os.environ.update(dict.fromkeys(["EBB_SERVERS", "EBB_CONTROLLERS", "EBB_LEDGERS"], ",".join(addrs)))


def run(*args):
    done = subprocess.run([ebb, *args, "--timeout=60s"], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr[-1000:]
    return done.stdout


class Group:
    def __init__(self, folder):
        self.folder = folder
        self.nodes = [self.start(i) for i in range(3)]

    def start(self, i):
        with open(f"{self.folder}.log", "a") as log:
            http = f"--http=127.0.0.1:{int(port) + 3 + i}"
            return subprocess.Popen([ebb, "server", "--role=controller,ledger", f"--data={self.folder}{i}", f"--listen={addrs[i]}", http], stdout=log, stderr=log)

    def close(self):
        for node in self.nodes:
            node.kill()
            node.wait()
        with open(f"{self.folder}.log") as log:
            print(*(line for line in log if "reports are slower" in line or "panic" in line), end="")

    def suffer(self, *command):
        """Runs a command. Every few seconds, the leader or any node is killed or paused."""
        run("bootstrap")
        load, faults = subprocess.Popen(command, stderr=subprocess.DEVNULL), 0
        while load.poll() is None:
            time.sleep(random.uniform(6, 14))
            leaders = [addrs.index(line.split()[0]) for line in run("ledger").splitlines() if line.endswith(" leader")]
            i = random.choice(3 * leaders + [0, 1, 2])
            pause = random.random() < 0.25
            self.nodes[i].send_signal(signal.SIGSTOP if pause else signal.SIGKILL)
            time.sleep(2)
            if pause:
                self.nodes[i].send_signal(signal.SIGCONT)
            else:
                self.nodes[i].wait()
                self.nodes[i] = self.start(i)
            faults += 1
        assert load.returncode == 0
        print(faults, "faults", flush=True)


def value(*args):
    return json.loads(run("value", "--json", *args))["uplift"]


def compare_with_export(since, until):
    want = duckdb.sql(f"""
        select segment, plan, count(outcome) filter (treated and probability < 1), sum(delivered::int / sample_rate)
        from export where epoch(issued) >= {since} and epoch(issued) < {until} and plan != '' and not sticky_holdout group by all""").fetchall()
    period = [time.strftime(f"--{flag}=%Y-%m-%dT%H:%M:%SZ", time.gmtime(at)) for flag, at in [("since", since), ("until", until)]]
    treated, replies, began = collections.Counter(), collections.Counter(), time.time()
    for row in value("--missing=unknown", "--node", random.choice(addrs), *period):
        treated[row["segment"], row["plan"]] += row["treated"]
        replies[row["segment"], row["plan"]] += row["enhanced_replies"]
    print(f"{until - since} s with {treated.total()} treated took {time.time() - began:.1f} s", flush=True)
    assert treated.total() == sum(row[2] for row in want), period
    for segment, plan, n, served in want:
        assert treated[segment, plan] == n and abs(replies[segment, plan] - served) < 0.5, (period, segment, plan)


def compare_with_scan(want):
    for addr in addrs:
        worst = 0
        for a, b in zip(value("--missing=zero", "--node", addr), want, strict=True):
            assert {**a, "uplift": not a["uplift"]} == {**b, "uplift": not b["uplift"]}, (a, b)
            if b["uplift"]:
                worst = max(worst, abs(a["uplift"]["estimate"] - b["uplift"]["estimate"]) / (b["uplift"]["high"] - b["uplift"]["estimate"]))
        print(f"{addr} has a scan's counts, and its estimates within {worst:.1%} of a margin", flush=True)
        assert worst < 0.05


def compare(scanned):
    compare_with_scan(scanned)
    first, last = duckdb.sql("select epoch(min(issued))::bigint, epoch(max(issued))::bigint from export").fetchone()
    for longest in 3 * [5, 300, last - first]:
        since = random.randrange(first, last)
        compare_with_export(since, since + random.randint(1, longest))


with tempfile.TemporaryDirectory() as folder:
    with contextlib.closing(Group(f"{folder}/live")) as group:
        group.suffer(tallies, *addrs, "--live", f"--seed={seed}", *flags)
        run("ledger", "export", f"{folder}/export.parquet")
        duckdb.read_parquet(f"{folder}/export.parquet").create_view("export")
        scanned = value("--missing=zero", "--scan")
        compare(scanned)
        run("ledger", "backup", f"{folder}/backup")
    with contextlib.closing(Group(f"{folder}/restored")) as group:
        group.suffer(ebb, "ledger", "restore", f"{folder}/backup", "--timeout=60s")
        compare(scanned)
