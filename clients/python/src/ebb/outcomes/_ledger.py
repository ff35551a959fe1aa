"""Posts a batch of outcomes to an agent or a server."""

import contextlib
import http.client
import json
import logging
import os
import ssl
from collections.abc import Iterator
from typing import NamedTuple
from urllib.parse import urlsplit

from ._guest import log
from ._outcome import Outcome

ANSWER_WITHIN = 15.0  # seconds; a server answers within 10
_MOST_BYTES = 3 << 20  # of the tokens and names in one post; a server takes a body of 4 MiB
_HAS_SESSION = {"Ebb-Session": "1"}


class Answer(NamedTuple):
    again: list[int]
    """The places in the batch of the outcomes to send again. That is safe: an outcome counts once."""
    acknowledged: int = 0
    refused: int = 0


class Ledger:
    def __init__(self, url: str, cert: str | tuple[str, str] | None, verify: str | bool) -> None:
        self._url = urlsplit(url.strip().rstrip("/") + "/v1/outcomes")
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"ebb: want http://HOST:PORT or https://HOST:PORT, not {url!r}")
        self._tls = _Certificates(cert, verify) if self._url.scheme == "https" else None
        self._headers = {"Content-Type": "application/json"}
        if cluster := os.environ.get("EBB_CLUSTER", "").strip():
            self._headers["Ebb-Cluster"] = cluster

    def send(self, batch: list[Outcome], timeout: float, *, has_session: bool) -> Answer:
        """An agent that is told to stop awaits a sender with no session for as long as it may."""
        if len(batch) > 1 and sum(len(outcome.key) for outcome in batch) > _MOST_BYTES:
            half = len(batch) // 2
            first, rest = (self.send(part, timeout, has_session=has_session) for part in (batch[:half], batch[half:]))
            again = first.again + [half + place for place in rest.again]
            return Answer(again, first.acknowledged + rest.acknowledged, first.refused + rest.refused)
        headers = self._headers | (_HAS_SESSION if has_session else {})
        try:
            refusals = json.loads(self._post(batch, headers, timeout))["refused"]
            again = [range(len(batch))[refusal["index"]] for refusal in refusals if refusal.get("retry")]
            if refusals:
                log(logging.ERROR, "ebb: the ledger refused %d outcomes: %s", len(refusals), refusals[0]["error"])
        except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError, AttributeError) as error:
            log(logging.WARNING, "ebb: the ledger has not taken %d outcomes: %r", len(batch), error)
            return Answer(list(range(len(batch))))
        return Answer(again, len(batch) - len(refusals), len(refusals) - len(again))

    def post_and_leave(self, batch: list[Outcome], timeout: float) -> None:
        """Awaits no answer, so the batch is still the sender's. An agent keeps trying it if it has room."""
        with contextlib.suppress(OSError), self._posted(batch, self._headers | _HAS_SESSION, timeout):
            pass

    @contextlib.contextmanager
    def _posted(
        self, batch: list[Outcome], headers: dict[str, str], timeout: float
    ) -> Iterator[http.client.HTTPConnection]:
        connection = http.client.HTTPConnection(self._url.netloc, timeout=timeout)
        if self._tls:
            connection = http.client.HTTPSConnection(self._url.netloc, timeout=timeout, context=self._tls.current())
        with contextlib.closing(connection):
            body = b'{"outcomes":[%b]}' % b",".join(map(Outcome.json, batch))
            connection.request("POST", self._url.path, body, headers)
            yield connection

    def _post(self, batch: list[Outcome], headers: dict[str, str], timeout: float) -> bytes:
        with self._posted(batch, headers, timeout) as connection:
            reply = connection.getresponse()
            text = reply.read()
        if reply.status != http.client.OK:
            raise http.client.HTTPException(f"status {reply.status}: {text[:200].decode(errors='replace')}")
        return text


class _Certificates:
    """Reads its files again whenever they have changed."""

    def __init__(self, cert: str | tuple[str, str] | None, verify: str | bool) -> None:
        self._own = [os.path.abspath(path) for path in (cert if isinstance(cert, tuple) else (cert,)) if path]
        self._ca = None if isinstance(verify, bool) else os.path.abspath(verify)
        self._verify = verify is not False
        self._loaded, self._context = self._versions(), self._load()

    def current(self) -> ssl.SSLContext:
        try:
            if (versions := self._versions()) != self._loaded:
                self._context, self._loaded = self._load(), versions
        except OSError as error:  # A certificate and its key are not replaced at the same moment.
            log(logging.WARNING, "ebb: keeping the earlier certificates, since the new cannot be read: %r", error)
        return self._context

    def _versions(self) -> list[tuple[int, int, int]]:
        files = [os.stat(path) for path in (*self._own, self._ca) if path]
        return [(file.st_ino, file.st_ctime_ns, file.st_size) for file in files]

    def _load(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self._ca)
        if not self._verify:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if self._own:
            context.load_cert_chain(*self._own)
        return context
