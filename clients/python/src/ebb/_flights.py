"""Sees a baseline's thread wait on something that a plan has made, as it does to join a single flight.

The standard library's futures, events and queues all wait on a Condition.
"""

import asyncio
import functools
import threading
from collections.abc import Collection
from concurrent.futures import Future
from threading import Condition
from typing import Any

from ._hand import in_hand
from ._plan import current
from ._read import baseline_reads


def in_baseline() -> bool:
    return baseline_reads.get() is not None and current.get() is None


class _PlansCondition(Condition):
    blocked: Collection[set[int]]

    def wait(self, timeout: float | None = None) -> bool:
        if not in_baseline():
            return super().wait(timeout)
        try:
            for each in self.blocked:
                each.add(threading.get_ident())
            return super().wait(timeout)
        finally:
            for each in self.blocked:
                each.discard(threading.get_ident())


def _mark(condition: object, blocked: Collection[set[int]]) -> None:
    if type(condition) in (Condition, _PlansCondition):
        vars(condition)["blocked"] = blocked
        condition.__class__ = _PlansCondition


def note_waiter(waiter: Any, jobs: "Collection[Future[Any]]") -> None:
    """`wait` and `as_completed` block on an event of their own, in place of the futures."""
    blocked = [each for job in jobs for each in getattr(job._condition, "blocked", ()) if not job.done()]
    if blocked:
        _mark(getattr(waiter.event, "_cond", None), blocked)  # gevent's has none.


def note_wrapper(wrapper: "asyncio.Future[Any]", job: "Future[Any]") -> None:
    """A baseline on a loop blocks no thread, but awaits what `asyncio.wrap_future` has made."""
    for each in getattr(getattr(job, "_condition", None), "blocked", ()):  # A subclass may lack it.
        each.add(id(wrapper))

        def stop_waiting(_: object, blocked: set[int] = each) -> None:
            blocked.discard(id(wrapper))

        wrapper.add_done_callback(stop_waiting)
        job.add_done_callback(stop_waiting)


def watch() -> None:
    earlier = Condition.__init__

    @functools.wraps(earlier)
    def init(self: Any, *args: Any, **options: Any) -> None:
        earlier(self, *args, **options)
        if scope := current.get():
            _mark(self, [in_hand.get(scope.hand).blocked_baselines])

    Condition.__init__ = init  # type: ignore[method-assign]
