"""Sees a baseline's thread wait on something that a plan has made, as it does to join a single flight.

The standard library's futures, events and queues all wait on a Condition.
"""

import functools
import threading
from collections.abc import Collection
from concurrent.futures import Future
from threading import Condition
from typing import Any

from ._hand import in_hand
from ._plan import current
from ._read import baseline_reads


class _PlansCondition(Condition):
    blocked: Collection[set[int]]

    def wait(self, timeout: float | None = None) -> bool:
        if baseline_reads.get() is None or current.get() is not None:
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


def watch() -> None:
    earlier = Condition.__init__

    @functools.wraps(earlier)
    def init(self: Any, *args: Any, **options: Any) -> None:
        earlier(self, *args, **options)
        if scope := current.get():
            _mark(self, [in_hand.get(scope.hand).blocked_baselines])

    Condition.__init__ = init  # type: ignore[method-assign]
