"""Threads for plans. Unlike an executor's, they never queue work, survive a fork, and do not delay the exit."""

import contextlib
import contextvars
import functools
import queue
import threading
from collections.abc import Callable

from .outcomes._guest import PerProcess

_MOST_IDLE = 64
_idle: PerProcess[list[queue.SimpleQueue[Callable[[], object]]]] = PerProcess(list)


def start(code: Callable[[], object]) -> None:
    """Runs code, which must not raise, in a copy of the present context."""
    try:
        inbox = _idle.get().pop()
    except IndexError:
        inbox = queue.SimpleQueue()
        threading.Thread(target=_serve, args=(inbox,), name="ebb-plan", daemon=True).start()
    inbox.put(functools.partial(contextvars.copy_context().run, code))


def _serve(inbox: queue.SimpleQueue[Callable[[], object]]) -> None:
    inbox.get()()
    while len(idle := _idle.get()) < _MOST_IDLE:
        idle.append(inbox)
        inbox.get()()


class Signal:
    """Wakes one waiting thread. It is cheaper than a threading.Event."""

    def __init__(self) -> None:
        self._wakes: queue.SimpleQueue[None] = queue.SimpleQueue()

    def set(self) -> None:
        self._wakes.put(None)

    def wait(self, timeout: float) -> None:
        with contextlib.suppress(queue.Empty):
            self._wakes.get(timeout=timeout)
