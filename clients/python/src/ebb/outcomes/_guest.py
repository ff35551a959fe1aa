"""What a library needs in a process that is not its own, which may fork at any moment and without telling it."""

import codecs
import contextlib
import contextvars
import logging
import os
import sys
import threading
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

# Background threads must import nothing: a fork during an import leaves that module locked for ever in the child.
# Sockets would import this codec when they first connect.
codecs.lookup("idna")


class PerProcess(Generic[T]):
    """A value that each process makes for itself. uWSGI forks without running Python's hooks, so this uses none."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._made: dict[int, T] = {}

    def get(self) -> T:
        if (own := self._made.get(os.getpid())) is None:
            own = self._made.setdefault(os.getpid(), self._make())
            for ancestor in self._made.keys() - {os.getpid()}:  # A descendant could get its id.
                self._made.pop(ancestor, None)
        return own


def start(name: str, code: Callable[[], object]) -> bool:
    """Starts a background thread, unless threads have run out, Python is ending, or a fork would hang on it."""
    if will_fork_unsafely():
        return False
    try:
        threading.Thread(target=contextvars.Context().run, args=(code,), name=name, daemon=True).start()
    except RuntimeError:
        return False
    return True


def will_fork_unsafely() -> bool:
    """Reports whether this is uWSGI before its fork, whose workers hang if a thread has the interpreter just then."""
    uwsgi = sys.modules.get("uwsgi")
    if uwsgi is None or not hasattr(uwsgi, "worker_id") or uwsgi.worker_id():
        return False
    return uwsgi.masterpid() in (0, os.getpid())  # A mule or a spooler is no worker either.


_logger = logging.getLogger("ebb")
_logging = PerProcess(threading.RLock)


def log(level: int, message: str, *values: object) -> None:
    """Logs while no fork can happen, since that would leave the log's stream locked for ever in the child."""
    lock = _logging.get()
    try:
        lock.acquire(timeout=0.1)  # A log that hangs must not hold up a fork, or another thread, for long.
        _logger.log(level, message, *values, stacklevel=2)
    finally:
        let_go(lock)


def let_go(lock: threading.RLock) -> None:
    """Releases a lock if this thread has it. Since Python 3.14, a handler that raises can leave `with lock` held."""
    with contextlib.suppress(RuntimeError):
        lock.release()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=lambda: _logging.get().acquire(timeout=1), after_in_parent=lambda: let_go(_logging.get())
    )
