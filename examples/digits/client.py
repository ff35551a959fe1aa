"""Has a model server read forms of handwritten digits, and says how well and how fast it did."""

import argparse
import json
import random
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import requests

from data import TEST_DIGITS, TEST_IMAGES

WORKERS = 8


def ask(session, url, user, images, truth):
    """Returns the share of a form's digits that the model read rightly."""
    reply = session.post(url + "/invocations", json={"inputs": images}, timeout=5)
    reply.raise_for_status()
    return share_right(reply, truth)


def share_right(reply, truth):
    return statistics.fmean(read == digit for read, digit in zip(reply.json()["predictions"], truth, strict=True))


def work(ask, url, rate, until):
    """Sends forms at random moments. Most have a few digits, and some have hundreds."""
    results = []
    with requests.Session() as session:
        due = time.monotonic()
        while (due := due + random.expovariate(rate)) < until and time.monotonic() < until:
            picks = random.choices(range(len(TEST_DIGITS)), k=min(500, 1 + int(random.lognormvariate(2, 1.5))))
            form = f"user-{random.randrange(1_000_000)}", TEST_IMAGES[picks].tolist(), TEST_DIGITS[picks].tolist()
            time.sleep(max(0, due - time.monotonic()))
            start = time.monotonic()
            try:
                results.append((ask(session, url, *form), time.monotonic() - start))
            except requests.RequestException as error:
                print(error, file=sys.stderr)
                results.append(None)
    return results


def options(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("url", help="the model server")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--rate", type=float, default=80, help="forms a second")
    return parser


def run(ask, args):
    """Prints a summary, and returns whether every form was answered."""
    until = time.monotonic() + args.seconds
    with ThreadPoolExecutor(WORKERS) as pool:
        results = sum(pool.map(lambda _: work(ask, args.url, args.rate / WORKERS, until), range(WORKERS)), [])
    answered = [result for result in results if result]
    summary = {"forms": len(results), "failed": len(results) - len(answered)}
    if len(answered) > 1:
        shares, times = zip(*answered)
        percentiles = statistics.quantiles(times, n=100)
        summary |= {"right": round(statistics.fmean(shares), 3), "p50_ms": round(1000 * percentiles[49], 1), "p99_ms": round(1000 * percentiles[98], 1)}
    print(json.dumps(summary))
    return summary["failed"] == 0


if __name__ == "__main__":
    sys.exit(not run(ask, options(__doc__).parse_args()))
