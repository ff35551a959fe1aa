"""Sends outcomes to Ebb's ledger in batches, off the request path. This file also works by itself."""

import atexit
import base64
import codecs
import contextlib
import hashlib
import http.client
import json
import logging
import math
import multiprocessing.util
import os
import re
import ssl
import tempfile
import threading
import time
import weakref
from collections import deque
from pathlib import Path
from typing import TypedDict
from urllib.parse import urlsplit

BATCH = 1000
MOST_WAITING = 100 * BATCH
_GATHER = 0.1  # seconds for which a batch fills, and the most between two of a backlog
_EARN_A_BATCH = BATCH // 4  # new outcomes, so that a backlog goes four times as fast as they come
_RETRY = 1.0  # seconds between tries
_ANSWER_WITHIN = 15.0  # seconds; a server answers within 10
_RESEND = 10.0  # seconds between looks for what other processes have saved
_AFTER_EXIT = 10.0  # seconds for which a process that is ending keeps trying
_NAME = re.compile("[a-z][a-z0-9_]{0,63}")

log = logging.getLogger("ebb")

# Background threads must import nothing: a fork during an import leaves that module locked for ever in the child.
# Sockets would import this codec when they first connect.
codecs.lookup("idna")


class _Named(TypedDict):
    token: str
    name: str
    value: float


class _Unnamed(TypedDict):
    token: str
    outcome: float


_Outcome = _Named | _Unnamed


class _Queue:
    """The outcomes that await the ledger. One that is to be sent again never holds up a new one."""

    def __init__(self) -> None:
        self.new: deque[_Outcome] = deque()
        self._again: deque[tuple[float, _Outcome]] = deque()  # each with the time when it is due
        self._batch: list[_Outcome] = []  # on its way

    def __len__(self) -> int:
        return len(self.new) + len(self._again) + len(self._batch)

    def take(self, now: float) -> list[_Outcome]:
        while self.new and len(self._batch) < BATCH:
            self._batch.append(self.new.popleft())
        while self._again and self._again[0][0] <= now and len(self._batch) < BATCH:
            self._batch.append(self._again.popleft()[1])
        return self._batch

    def take_all(self) -> list[_Outcome]:
        left = [*self._batch, *self.new, *(outcome for _, outcome in self._again)]
        self.new, self._again, self._batch = deque(), deque(), []
        return left

    def settle(self, again: list[_Outcome], due: float) -> None:
        self._batch = []
        self._again.extend((due, outcome) for outcome in again)


class _Spool:
    """Files of the outcomes that processes could not send before they ended. Each is for one destination."""

    def __init__(self, destination: str) -> None:
        self._user = os.geteuid() if hasattr(os, "geteuid") else 0
        self._prefix = hashlib.sha256(destination.encode()).hexdigest()[:16] + "-"

    def _folder(self) -> Path:
        if stated := os.environ.get("EBB_SPOOL"):
            return Path(stated)
        folder = Path(tempfile.gettempdir(), f"ebb-outcomes-{self._user}")
        with contextlib.suppress(FileNotFoundError):
            if folder.lstat().st_uid != self._user:
                raise PermissionError(f"{folder} belongs to another user; set EBB_SPOOL")
        return folder

    def save(self, outcomes: list[_Outcome]) -> None:
        try:
            self._folder().mkdir(0o700, parents=True, exist_ok=True)
            descriptor, name = tempfile.mkstemp(".part", self._prefix, self._folder())
            with open(descriptor, "wb") as file:
                file.write(_encode(outcomes))
            saved = Path(name).rename(Path(name).with_suffix(".json"))
            log.warning("ebb: leaving %d outcomes in %s, for the next process to send", len(outcomes), saved)
        except OSError as error:
            log.error("ebb: ending with %d outcomes that could be neither sent nor saved: %r", len(outcomes), error)

    def files(self) -> list[Path]:
        try:
            return sorted(self._folder().glob(self._prefix + "*.json"))
        except OSError:  # Then nothing could be saved either.
            return []


class Outcomes:
    """An outcome is safe only once the ledger has acknowledged it. Until then it is in this process's memory.

    Any thread may use it. After a fork, each process sends the outcomes that it has recorded itself.
    A process that ends normally first tries for 10 s to send what is left. It saves the rest in a file,
    which is sent by the next process of the same user that reaches the same address.
    """

    def __init__(self, url: str, *, cert: str | tuple[str, str] | None = None, verify: str | bool = True) -> None:
        """url is an agent's address, or a server's --http address. Under TLS, give cert and verify as to requests."""
        self._url = urlsplit(url.strip().rstrip("/") + "/v1/outcomes")
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"ebb: want http://HOST:PORT or https://HOST:PORT, not {url!r}")
        self._tls = _tls_context(cert, verify) if self._url.scheme == "https" else None
        self._headers = {"Content-Type": "application/json"}
        if cluster := os.environ.get("EBB_CLUSTER", "").strip():
            self._headers["Ebb-Cluster"] = cluster
        self._spool = _Spool(f"{self._url.geturl()} {cluster}")
        self._reset()
        _recorders.add(self)

    def _reset(self) -> None:
        self.acknowledged = self.refused = self.dropped = 0
        self._waiting = _Queue()
        self._changed = threading.Condition()
        self._sending = self._passed_on = False
        self._since_batch = 0  # outcomes recorded
        self._hurry_until = 0.0
        self._resending = threading.Lock()
        self._resend_due = 0.0
        self._moved = 0.0  # when sending began, or the ledger last took an outcome

    def record(self, token: str | None, outcome: float, name: str | None = None) -> None:
        """Never waits. A reply that was not sampled has no token, and needs no record.

        A name, such as "complaints", makes it a further outcome of the same reply.
        """
        if not token:
            return
        if not isinstance(token, str) or len(token) > 2048:
            raise ValueError(f"ebb: a token is a reply's own string, not {token!r:.80}")
        if not math.isfinite(outcome):
            raise ValueError(f"ebb: an outcome must be a finite number, not {outcome}")
        entry: _Outcome = {"token": token, "outcome": float(outcome)}
        if name:
            if not _NAME.fullmatch(name):
                raise ValueError(f"ebb: an outcome's name must match {_NAME.pattern}, unlike {name!r:.80}")
            entry = {"token": token, "name": name, "value": float(outcome)}
        with self._changed:
            self._since_batch += 1
            if self._since_batch == _EARN_A_BATCH:
                self._changed.notify_all()
            if len(self._waiting) >= MOST_WAITING:
                if self.dropped % BATCH == 0:
                    log.error("ebb: dropping outcomes, since %d await the ledger", MOST_WAITING)
                self.dropped += 1
                return
            self._waiting.new.append(entry)
        if _ending is threading.current_thread():  # Nothing will run after this caller.
            self._finish()
        elif self._become_sender():
            try:
                threading.Thread(target=self._send_all, name="ebb-outcomes", daemon=True).start()
            except RuntimeError:  # Threads have run out, or Python is ending. The next record or the exit sends it.
                self._sending = False

    def close(self, timeout: float = 30.0) -> bool:
        """Waits for the ledger, and returns whether it has answered for every outcome of this process's."""
        with self._changed:
            self._hurry(timeout)
            return self._changed.wait_for(lambda: not self._waiting, timeout) and not (self.dropped or self._passed_on)

    def _hurry(self, seconds: float) -> None:
        """Lifts the pace for someone who waits for the present backlog. The lock must be held."""
        if self._waiting:
            self._hurry_until = time.monotonic() + seconds
            self._changed.notify_all()

    def _pace(self) -> None:
        """Spaces the batches of a backlog, so that it does not crowd out baseline. The lock must be held."""
        self._changed.wait_for(
            lambda: self._since_batch >= _EARN_A_BATCH or time.monotonic() < self._hurry_until, _GATHER
        )

    def _finish(self) -> None:
        """Runs when the process has nothing else left to do."""
        with self._changed:
            self._hurry(_AFTER_EXIT)
        if self._become_sender():
            self._send_all(give_up=time.monotonic() + _AFTER_EXIT)
        else:
            self.close(_AFTER_EXIT)
        with self._changed:
            left = self._waiting.take_all()
        if left:
            self._passed_on = True
            self._spool.save(left)

    def send_saved(self) -> None:
        """Starts to send the outcomes that earlier processes have saved. It never waits for the ledger."""
        self._resend_due = time.monotonic() + _RESEND
        if (files := self._spool.files()) and self._resending.acquire(blocking=False):
            try:
                threading.Thread(target=self._send_files, args=(files,), name="ebb-outcomes", daemon=True).start()
            except RuntimeError:
                self._resending.release()

    def _send_files(self, files: list[Path]) -> None:
        """A file stays until the ledger has answered for all of it. Several processes may send it at once."""
        for file in files:
            try:
                saved = json.loads(file.read_bytes())["outcomes"]
                again = []
                for at in range(0, len(saved), BATCH):
                    time.sleep(_GATHER if at else 0)
                    again += self._send(saved[at : at + BATCH], _ANSWER_WITHIN)
                if not again:
                    file.unlink()
            except FileNotFoundError:
                pass
            except (OSError, ValueError, LookupError, TypeError) as error:
                log.error("ebb: cannot send the outcomes in %s: %r", file, error)
        self._resending.release()

    def _become_sender(self) -> bool:
        with self._changed:
            if self._sending or not self._waiting:
                return False
            self._sending, self._moved = True, time.monotonic()
            return True

    def _send_all(self, give_up: float = math.inf) -> None:
        pause = _GATHER
        while (left := give_up - time.monotonic() - pause) > 0:
            time.sleep(pause)
            with self._changed:
                batch, self._since_batch = self._waiting.take(time.monotonic()), 0
            again = self._send(batch, min(left, _ANSWER_WITHIN)) if batch else []
            if len(again) < len(batch) and time.monotonic() >= self._resend_due:
                self.send_saved()
            with self._changed:
                self._waiting.settle(again, time.monotonic() + _RETRY)
                self._changed.notify_all()
                if not self._waiting:
                    self._sending, self._hurry_until = False, 0.0
                    return
                if len(again) < len(batch):
                    self._moved = time.monotonic()
                    if len(batch) == BATCH:
                        self._pace()
            pause = _RETRY if again and len(again) == len(batch) else _GATHER if len(batch) < BATCH else 0.0
        self._sending = False

    def _send(self, batch: list[_Outcome], timeout: float) -> list[_Outcome]:
        """Returns the outcomes to send again. That is safe: an outcome counts once."""
        try:
            refusals = json.loads(self._post(batch, timeout))["refused"]
            again = [batch[refusal["index"]] for refusal in refusals if refusal.get("retry")]
            if refusals:
                log.error("ebb: the ledger refused %d outcomes: %s", len(refusals), refusals[0]["error"])
        except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as error:
            log.warning("ebb: the ledger has not taken %d outcomes: %r", len(batch), error)
            return batch
        self.acknowledged += len(batch) - len(refusals)
        self.refused += len(refusals) - len(again)
        return again

    def _post(self, batch: list[_Outcome], timeout: float) -> bytes:
        connection = http.client.HTTPConnection(self._url.netloc, timeout=timeout)
        if self._tls:
            connection = http.client.HTTPSConnection(self._url.netloc, timeout=timeout, context=self._tls)
        try:
            connection.request("POST", self._url.path, _encode(batch), self._headers)
            reply = connection.getresponse()
            text = reply.read()
        finally:
            connection.close()
        if reply.status != http.client.OK:
            raise http.client.HTTPException(f"status {reply.status}: {text[:200].decode(errors='replace')}")
        return text


def token_key(token: str | None) -> str:
    """Returns the key of a token's row in the ledger's export, for joins with your own logs. It is empty for none."""
    if not token:
        return ""
    raw, sequence = base64.urlsafe_b64decode(token + "=="), 0
    for place, byte in enumerate(raw[36 if len(raw) > 1 and raw[1] & 8 else 32 :]):
        sequence |= (byte & 0x7F) << 7 * place
        if byte < 0x80:
            return f"{int.from_bytes(raw[2:10], 'little'):016x}-{sequence}"
    raise ValueError(f"ebb: {token!r:.80} is not a reply's token")


def _encode(batch: list[_Outcome]) -> bytes:
    return json.dumps({"outcomes": batch}).encode()


def _tls_context(cert: str | tuple[str, str] | None, verify: str | bool) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=None if isinstance(verify, bool) else verify)
    if verify is False:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if isinstance(cert, tuple):
        context.load_cert_chain(*cert)
    elif cert:
        context.load_cert_chain(cert)
    return context


_recorders: "weakref.WeakSet[Outcomes]" = weakref.WeakSet()
_ending: threading.Thread | None = None  # the thread that ends the process


def _reset_all() -> None:
    for recorder in _recorders:
        recorder._reset()


def _finish_all() -> None:
    global _ending
    first, _ending = _ending is None, threading.current_thread()
    for recorder in list(_recorders) if first else ():
        recorder._finish()


def _watch_for_a_workers_exit(_: object = None) -> None:
    """A forked worker of multiprocessing's runs none of its parent's atexit functions."""

    def finish_last() -> None:
        me = threading.current_thread()
        while others := [t for t in threading.enumerate() if t is not me and not t.daemon and t.is_alive()]:
            others[0].join()
        _finish_all()

    def finalize() -> None:
        if threading.main_thread().is_alive():  # Some versions of Python have yet to wait for threads.
            threading.Thread(target=finish_last, name="ebb-outcomes", daemon=False).start()
        else:
            _finish_all()

    multiprocessing.util.Finalize(None, finalize, exitpriority=0)


atexit.register(_finish_all)
multiprocessing.util.register_after_fork(Outcomes, _watch_for_a_workers_exit)
if multiprocessing.parent_process():
    _watch_for_a_workers_exit()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_reset_all)
