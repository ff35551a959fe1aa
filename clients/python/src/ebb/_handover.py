"""Outcomes that go through the agent, which outlives this process."""

import contextlib
import http.client
import time

from .outcomes import _AFTER_EXIT, BATCH, Outcomes, _encode, _Outcome, log

_RECEIPT_WITHIN = 0.1  # seconds for which an exit waits for the agent
_STALL = 1.0  # seconds with no outcome taken, after which a backlog is not worth waiting for


class AgentOutcomes(Outcomes):
    """An exit must not wait for the ledger, since a server such as gunicorn starts no new worker until then.

    So what is left goes to the agent, which keeps trying a batch whose sender has hung up.
    """

    _handed_over = False

    def close(self, timeout: float = 30.0) -> bool:
        return super().close(timeout) and not self._handed_over

    def _finish(self) -> None:
        give_up = time.monotonic() + _AFTER_EXIT
        with self._changed:
            # The agent's room is limited, so a backlog is sent in the usual way for as long as that works.
            while len(self._waiting) > BATCH and (wait := min(give_up, self._moved + _STALL) - time.monotonic()) > 0:
                self._changed.wait(wait)
            left = self._waiting.take_all()
        self._handed_over |= bool(left)
        receipts_due = time.monotonic() + _RECEIPT_WITHIN
        for at in range(0, len(left), BATCH):
            try:
                self._hand_over(left[at : at + BATCH], receipts_due)
            except OSError as error:
                log.error("ebb: ending with %d outcomes that the agent has not taken: %r", len(left) - at, error)
                return

    def _hand_over(self, batch: list[_Outcome], receipt_due: float) -> None:
        with contextlib.closing(http.client.HTTPConnection(self._url.netloc, timeout=_RECEIPT_WITHIN)) as connection:
            # An agent that has said "100 Continue" will not end its drain before this batch.
            connection.request("POST", self._url.path, _encode(batch), self._headers | {"Expect": "100-continue"})
            connection.sock.settimeout(max(receipt_due - time.monotonic(), 0.001))
            try:
                receipt = connection.sock.recv(4096)
            except TimeoutError:  # It may still read the batch.
                receipt = b""
            if not receipt.startswith(b"HTTP/1.1 100 "):
                log.error("ebb: ending with no receipt from the agent for %d outcomes", len(batch))
