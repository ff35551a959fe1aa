"""Work on other threads. It holds its steps' answers until the plan has waited for all of it."""

import functools
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextvars import ContextVar
from types import FrameType
from typing import Any

HandOver = Callable[[], None]  # gives answers to whoever calls it
_HELD, _GIVEN_UP = "_ebb_answers", "_ebb_given_up"
_MOST_HELD = 4096  # A thread of some pool may serve plans for good, and never be joined.


def frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def hold(hand_over: HandOver) -> bool:
    """Leaves answers with the present job of an executor, or else with the thread, unless it cannot be abandoned."""
    for frame in frames():
        module = frame.f_globals.get("__name__")
        if module == "anyio._backends._asyncio":  # Its caller awaits it or is cancelled, which fails a plan.
            return False
        job = getattr(frame.f_locals.get("self"), "future", None) if module == "concurrent.futures.thread" else None
        if isinstance(job, Future):
            hold_in(job, hand_over)
            return True
    hold_in(threading.current_thread(), hand_over)
    return True


def hold_in(work: "Future[Any] | threading.Thread", hand_over: HandOver) -> None:
    vars(work).setdefault(_HELD, deque(maxlen=_MOST_HELD)).append(hand_over)


def _release(work: "Future[Any] | threading.Thread") -> None:
    for hand_over in list(vars(work).get(_HELD, ())):
        hand_over()


@functools.cache
def watch(plan: ContextVar[Any]) -> None:
    """Wraps the classes' methods, since a plan may begin to wait for a job or a thread before Ebb has seen it."""
    _watch_results()
    _watch_joins(plan)


def _watch_results() -> None:
    earlier = Future.result

    @functools.wraps(earlier)
    def result(self: "Future[Any]", timeout: float | None = None) -> Any:
        try:
            value = earlier(self, timeout)
            _release(self)
            return value
        finally:
            del self  # Or its exception's traceback would make a cycle.

    Future.result = result  # type: ignore[method-assign]


def _watch_joins(plan: ContextVar[Any]) -> None:
    earlier = threading.Thread.join

    @functools.wraps(earlier)
    def join(self: threading.Thread, timeout: float | None = None) -> None:
        earlier(self, timeout)
        if plan.get() is None:
            return
        if self.is_alive():  # The plan goes on without it, and a later join may only tidy up.
            vars(self)[_GIVEN_UP] = True
        elif _GIVEN_UP not in vars(self):
            _release(self)

    threading.Thread.join = join  # type: ignore[method-assign]
