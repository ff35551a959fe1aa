"""Sees a baseline's thread wait on something that a plan has made, as it does to join a single flight.

The standard library's futures, events and queues all wait on a Condition.
"""

import functools
import threading
from threading import Condition
from typing import Any

from ._hand import in_hand
from ._plan import current
from ._read import baseline_reads


class _PlansCondition(Condition):
    blocked: set[int]

    def wait(self, timeout: float | None = None) -> bool:
        if baseline_reads.get() is None or current.get() is not None:
            return super().wait(timeout)
        try:
            self.blocked.add(threading.get_ident())
            return super().wait(timeout)
        finally:
            self.blocked.discard(threading.get_ident())


def watch() -> None:
    earlier = Condition.__init__

    @functools.wraps(earlier)
    def init(self: Any, *args: Any, **options: Any) -> None:
        earlier(self, *args, **options)
        if (scope := current.get()) and type(self) is Condition:
            vars(self)["blocked"] = in_hand.get(scope.hand).blocked_baselines
            self.__class__ = _PlansCondition

    Condition.__init__ = init  # type: ignore[method-assign]
