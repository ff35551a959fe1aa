"""One connection to the agent. Nothing here waits for the agent: a thread or an event loop does that."""

import contextlib
import itertools
import logging
import os
import socket
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable
from typing import Protocol

from . import _wire
from ._ration import Ration
from .outcomes._guest import let_go, log

SILENCE = 2.0  # seconds after which an agent that has not answered is given up
REDIAL = 0.25  # seconds between tries to connect
LINGER = 0.02  # seconds for which a frame that is not urgent may wait for another to leave with
_LOAD_EVERY = 0.05
_CHUNK = 64 << 10
_ids = itertools.count(1)  # Plans of two sessions may share a task, and its answers must not be confused.


class Listener(Protocol):
    """A request or a call, which awaits the frames that carry its id."""

    def hear(self, kind: int, fields: _wire.Fields) -> None: ...

    def lose(self) -> None:
        """No more frames will come."""


class Session:
    """Any thread may use it.

    A signal's handler that raises may cut a read or a write at any point. The session then ends, and is made anew.
    """

    def __init__(self, sock: socket.socket, rations: dict[str, Ration]) -> None:
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock, self.fd = sock, sock.fileno()
        self.alive, self.process = True, os.getpid()
        self.next_id = _ids.__next__
        self.listeners: dict[int, Listener] = {}
        self.patience: dict[str, float] = {}  # by endpoint
        self.rations = rations  # by plan; they are the client's, and outlast the connection
        self.spent: dict[int, int] = {}  # the CPU time that is yet to be reported, by plan
        self.unsent: deque[bytes | memoryview] = deque()
        self.on_full: Callable[[], object] = lambda: None
        self._sending, self._reading = threading.Lock(), threading.RLock()
        self._received = bytearray()
        self._unanswered_since = self._load_due = 0.0
        _sessions.add(self)

    def responsive(self, now: float) -> bool:
        """Notes that a request begins, and reports whether the agent is worth telling."""
        if self.process != os.getpid():
            self.disown()
        if not self.alive:
            return False
        if self._unanswered_since and now - self._unanswered_since > SILENCE:
            self.receive()
            if self._unanswered_since and now - self._unanswered_since > SILENCE:
                self.end()
        self._unanswered_since = self._unanswered_since or now
        if now > self._load_due:
            self._load_due = now + _LOAD_EVERY
            self.unsent.append(_wire.frame(_wire.LOAD, 0, _wire.integer(time.process_time_ns()) + _wire.integer(1)))
        self._report_spent()
        return self.alive

    def _report_spent(self) -> None:
        for scope in list(self.spent):
            self.unsent.append(_wire.frame(_wire.SPENT, scope, _wire.integer(self.spent.pop(scope, 0))))

    def send(self, frame: bytes) -> None:
        self.unsent.append(frame)
        self.flush()

    def flush(self) -> None:
        """Writes what the socket takes at once. If another thread is writing, that one does it."""
        try:
            self._flush()
        except BaseException as error:
            self._shut_down()  # Whoever watches the socket sees that, and wakes the rest.
            if not _is_the_sockets(error):
                raise

    def _flush(self) -> None:
        unsent = self.unsent
        while unsent and self.alive and self._sending.acquire(blocking=False):
            try:
                batch, size = [], 0
                while unsent and size < _CHUNK:
                    batch.append(unsent.popleft())
                    size += len(batch[-1])
                data = batch[0] if len(batch) == 1 else b"".join(batch)
                sent = self._write(data)
                if sent < size:
                    unsent.appendleft(memoryview(data)[sent:])
                    self.on_full()
                    return
            finally:
                self._sending.release()

    def _write(self, data: bytes | memoryview) -> int:
        try:
            return self.sock.send(data)
        except BlockingIOError:
            return 0

    def receive(self) -> None:
        """Acts on the frames that have arrived."""
        try:
            self._receive()
        except BlockingIOError:
            pass
        except BaseException as error:
            self._shut_down()
            let_go(self._reading)
            self.retire()
            if not _is_the_sockets(error):
                raise

    def _receive(self) -> None:
        with self._reading:
            while self.alive:
                if not (data := self.sock.recv(_CHUNK)):
                    self.end()
                    return
                self._unanswered_since = 0.0
                self._received += data
                self._dispatch()
                if len(data) < _CHUNK:
                    return

    def _dispatch(self) -> None:
        data, at = self._received, 0
        try:
            while len(data) - at >= _wire.HEAD.size:
                length, kind, ident = _wire.HEAD.unpack_from(data, at)
                if at + 5 + length > len(data):
                    break
                fields = _wire.Fields(data, at + _wire.HEAD.size)
                at += 5 + length
                self._deliver(kind, ident, fields)
        finally:
            del data[:at]

    def _deliver(self, kind: int, ident: int, fields: _wire.Fields) -> None:
        if kind == _wire.RESULT:
            patience, endpoint = fields.seconds(), fields.text()
            if patience:
                self.patience[endpoint] = patience
            else:
                self.patience.pop(endpoint, None)
        if listener := self.listeners.get(ident):
            listener.hear(kind, fields)
        elif kind == _wire.RUN:
            self.returned(fields.integer(), 0, None, late=True)

    def returned(self, scope: int, unfinished: int, error: BaseException | None, *, late: bool, http: int = 0) -> None:
        body = _wire.integer(unfinished) + _wire.failure(error) + _wire.integer(late) + _wire.integer(http)
        self._report_spent()
        self.send(_wire.frame(_wire.RETURN, scope, body))

    def _shut_down(self) -> None:
        self.alive = False
        with contextlib.suppress(OSError):
            self.sock.shutdown(socket.SHUT_RDWR)

    def end(self) -> None:
        """Gives the agent up, and wakes whoever waits for it."""
        self._shut_down()
        self.retire()

    def retire(self) -> None:
        """Is `end`, but leaves the connection open."""
        self.flush()
        self.alive = False
        for listener in self.listeners.copy().values():
            listener.lose()

    def close(self) -> None:
        """Is for the thread or task that watches the socket."""
        self.flush()
        self.end()
        self._sending.acquire(timeout=LINGER)  # A write that was cut may have left it held.
        with self._reading:
            self.sock.close()

    def disown(self) -> None:
        """Leaves the connection to the parent of a forked process."""
        self.alive = False
        self.listeners = {}
        self._sending, self._reading = threading.Lock(), threading.RLock()
        self.sock.close()


def _is_the_sockets(error: BaseException) -> bool:
    """A handler's TimeoutError is an OSError too, but has no number."""
    return isinstance(error, OSError) and error.errno is not None


class Outage:
    """Logs once for each time that the agent is out of reach."""

    def __init__(self, address: _wire.Address) -> None:
        self._address, self.told = address, False

    def note(self, error: BaseException) -> None:
        if not self.told:
            log(logging.WARNING, "ebb: no agent at %s, so requests get baseline: %r", self._address.text, error)
        self.told = True


_sessions: "weakref.WeakSet[Session]" = weakref.WeakSet()


def disown_inherited() -> None:
    for session in list(_sessions):
        if session.process != os.getpid():
            session.disown()


os.register_at_fork(after_in_child=disown_inherited)
