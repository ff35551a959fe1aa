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

    def inherited(self) -> list[T]:
        """Returns the ancestors' values, which the first `get` forgets."""
        return [value for process, value in self._made.copy().items() if process != os.getpid()]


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


_FORK_WAITS, _THREAD_WAITS = 1.0, 0.1  # seconds, since a log or a disk that hangs must hold up neither for long


class ForkGuard:
    """Has forks wait for code that must not be cut in two."""

    def __init__(self) -> None:
        locks = self._locks = PerProcess(threading.RLock)
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(
                before=lambda: locks.get().acquire(timeout=_FORK_WAITS), after_in_parent=lambda: let_go(locks.get())
            )

    def run(self, code: Callable[[], object]) -> None:
        lock = self._locks.get()
        try:
            lock.acquire(timeout=_THREAD_WAITS)
            code()
        finally:
            let_go(lock)


_logger, _logging = logging.getLogger("ebb"), ForkGuard()


def log(level: int, message: str, *values: object) -> None:
    """Logs while no fork can happen, since that would leave the log's stream locked for ever in the child."""
    _logging.run(lambda: _logger.log(level, message, *values, stacklevel=4))


def let_go(lock: threading.RLock) -> None:
    """Releases a lock if this thread has it. Since Python 3.14, a handler that raises can leave `with lock` held."""
    with contextlib.suppress(RuntimeError):
        lock.release()
