"""Work on other threads. It holds its steps' answers until the plan has waited for all of it."""

import sys
import threading
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future
from types import FrameType
from typing import Any, Protocol


class Taker(Protocol):
    def take(self, answers: tuple[int, ...]) -> None: ...


ANYIO = "anyio._backends._asyncio"
_HELD = "_ebb_answers"
_MOST_HELD = 4096  # A thread of some pool may serve plans for good, and never be joined.


def frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def hold(taker: Taker, answers: tuple[int, ...]) -> bool:
    """Leaves answers with the present job of an executor, or else with the thread, unless it cannot be abandoned."""
    for frame in frames():
        module = frame.f_globals.get("__name__")
        if module == ANYIO:  # Its caller awaits it or is cancelled, which fails a plan.
            return False
        job = getattr(frame.f_locals.get("self"), "future", None) if module == "concurrent.futures.thread" else None
        if isinstance(job, Future):
            hold_in(job, taker, answers)
            return True
    hold_in(threading.current_thread(), taker, answers)
    return True


def hold_in(work: "Future[Any] | threading.Thread", taker: Taker, answers: tuple[int, ...]) -> None:
    vars(work).setdefault(_HELD, deque(maxlen=_MOST_HELD)).append((taker, answers))


def held_by(job: "Future[Any]") -> set[int]:
    return {answer for _, answers in list(vars(job).get(_HELD, ())) for answer in answers}


def release(work: "Future[Any] | threading.Thread") -> None:
    for taker, answers in list(vars(work).get(_HELD, ())):
        taker.take(answers)
