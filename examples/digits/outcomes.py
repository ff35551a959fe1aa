"""Sends outcomes to Ebb's ledger in batches, off the request path. Copy it into your service."""

import logging
import math
import queue
import threading
import time

import requests

BATCH = 1000
log = logging.getLogger(__name__)


class Outcomes:
    """An outcome is safe only once the ledger has acknowledged it. Until then it is in this process's memory."""

    def __init__(self, url, **request_options):
        """url is a server's --http address. Under TLS, give cert= and verify= as to requests."""
        self.acknowledged = 0
        self._url, self._options = url + "/v1/outcomes", request_options
        self._waiting = queue.Queue(100 * BATCH)
        self._closing = threading.Event()
        self._sender = threading.Thread(target=self._send_all, daemon=True)
        self._sender.start()

    def record(self, token, outcome):
        """Never waits. A reply that was not sampled has no token, and needs no record."""
        if not token:
            return
        if not math.isfinite(outcome):
            raise ValueError(f"an outcome must be a finite number, not {outcome}")
        try:
            self._waiting.put_nowait({"token": token, "outcome": float(outcome)})
        except queue.Full:
            log.error("dropping an outcome: %d await the ledger", self._waiting.maxsize)

    def close(self, timeout=30):
        """Returns whether the ledger has answered for every outcome."""
        self._closing.set()
        self._sender.join(timeout)
        return not self._sender.is_alive()

    def _send_all(self):
        while not (self._closing.wait(1 if self._waiting.qsize() < BATCH else 0) and self._waiting.empty()):
            batch = [self._waiting.get() for _ in range(min(BATCH, self._waiting.qsize()))]
            while batch and not self._send(batch):
                time.sleep(1)  # Sending again is safe: an outcome counts once.

    def _send(self, batch):
        try:
            reply = requests.post(self._url, json={"outcomes": batch}, timeout=15, **self._options)
            reply.raise_for_status()
            refused = reply.json()["refused"]
        except requests.RequestException as error:
            log.warning("the ledger has not taken %d outcomes: %s", len(batch), error)
            return False
        for refusal in refused:
            log.error("the ledger refused an outcome: %s", refusal["error"])
        self.acknowledged += len(batch) - len(refused)
        return True
