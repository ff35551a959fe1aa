"""Outcomes that go through the agent, which outlives this process."""

import contextlib
import http.client
import time

from .outcomes import _AFTER_EXIT, BATCH, Outcomes, _encode, _Outcome

_RECEIPT_WITHIN = 0.1  # seconds for which an exit waits for the agent
_STALL = 1.0  # seconds with no outcome taken, after which a backlog is not worth waiting for


class AgentOutcomes(Outcomes):
    """An exit must not wait for the ledger, since a server such as gunicorn starts no new worker until then.

    So what is left goes to the agent, which keeps trying a batch whose sender has hung up. With no agent, it is saved.
    """

    def _finish(self) -> None:
        give_up = time.monotonic() + _AFTER_EXIT
        with self._changed:
            self._hurry(_AFTER_EXIT)
            # The agent's room is limited, so a backlog is sent in the usual way for as long as that works.
            while len(self._waiting) > BATCH and (wait := min(give_up, self._moved + _STALL) - time.monotonic()) > 0:
                self._changed.wait(wait)
            left = self._waiting.take_all()
        self._passed_on |= bool(left)
        receipts_due = time.monotonic() + _RECEIPT_WITHIN
        while left and self._hand_over(left[:BATCH], receipts_due):
            del left[:BATCH]
        if left:
            self._spool.save(left)

    def _hand_over(self, batch: list[_Outcome], receipt_due: float) -> bool:
        """Returns whether the agent has said "100 Continue", after which it will not end its drain before the batch."""
        with contextlib.closing(http.client.HTTPConnection(self._url.netloc, timeout=_RECEIPT_WITHIN)) as connection:
            try:
                connection.request("POST", self._url.path, _encode(batch), self._headers | {"Expect": "100-continue"})
                connection.sock.settimeout(max(receipt_due - time.monotonic(), 0.001))
                return bool(connection.sock.recv(4096).startswith(b"HTTP/1.1 100 "))
            except OSError:
                return False
