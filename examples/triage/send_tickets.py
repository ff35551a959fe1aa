"""Sends tickets to the triage service, and records with Ebb whether each reached the right queue.

It prints one JSON summary at the end, or at SIGTERM, and exits with 1 if any request failed.
"""

import argparse
import collections
import concurrent.futures
import json
import random
import signal
import sys
import threading
import time
import urllib.request

TICKETS = [
    ("please send my invoice again", "billing"),
    ("my card was charged twice", "billing"),
    ("i forgot my password", "account"),
    ("i am locked out and cannot login", "account"),
    ("the app crashes on upload", "technical"),
]
MAX_BATCH = 10000


def post(url, value):
    request = urllib.request.Request(url, json.dumps(value).encode(), {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=30) as reply:
        return json.load(reply)


def send_tickets(service, done, seed):
    """Returns how the replies were labeled, and an outcome for each that had a token."""
    rng, counts, outcomes = random.Random(seed), collections.Counter(), []
    while not done.is_set():
        text, right_queue = rng.choice(TICKETS)
        try:
            reply = post(service + "/triage", {"user": f"user-{rng.randrange(100000)}", "text": text})
        except OSError as error:
            print("a request failed:", error, file=sys.stderr)
            counts["failed"] += 1
            done.wait(0.1)
            continue
        right = reply["queue"] == right_queue
        counts[reply["label"]] += 1
        counts[reply["label"] + "_right"] += right
        if "token" in reply:
            outcomes.append({"token": reply["token"], "outcome": float(right)})
    return counts, outcomes


def record(ebb, outcomes, attempts=5):
    """Sending a batch again is safe: an outcome counts once."""
    for attempt in range(1, attempts + 1):
        try:
            return post(ebb + "/v1/outcomes", {"outcomes": outcomes})
        except OSError:
            if attempt == attempts:
                raise
            time.sleep(attempt)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--service", default="http://127.0.0.1:8080")
    parser.add_argument("--ebb", default="http://127.0.0.1:7480")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--callers", type=int, default=12)
    args = parser.parse_args()

    done = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: done.set())
    with concurrent.futures.ThreadPoolExecutor(args.callers) as pool:
        callers = [pool.submit(send_tickets, args.service, done, seed) for seed in range(args.callers)]
        concurrent.futures.wait(callers, timeout=args.seconds)
        done.set()

    summary, outcomes = collections.Counter(failed=0), []
    for caller in callers:
        counts, own = caller.result()
        summary.update(counts)
        outcomes += own
    for start in range(0, len(outcomes), MAX_BATCH):
        answer = record(args.ebb, outcomes[start : start + MAX_BATCH])
        summary.update(recorded=answer["recorded"], refused=len(answer["refused"]))
    print(json.dumps({**summary, "tokens": len(outcomes)}, sort_keys=True))
    return 1 if summary["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
