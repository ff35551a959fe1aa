"""The CPU clock of a plan. Under gevent, a plan's thread is a greenlet, and shares the real one with baseline."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

_Tracer = Callable[[str, tuple[object, object]], object]
_others: dict[object, int] = {}  # the CPU time that other greenlets have used, for each that runs a plan


def cpu_time() -> int:
    now = time.thread_time_ns()
    return now - _others.get(sys.modules["greenlet"].getcurrent(), 0) if _others else now


class _Switches:
    """Hears of each switch between one thread's greenlets, while any of them runs a plan."""

    def __init__(self, earlier: _Tracer | None) -> None:
        self.earlier = earlier
        self.left_at: dict[object, int] = {}  # for each plan's greenlet

    def __call__(self, event: str, between: tuple[object, object]) -> None:
        origin, target = between
        if origin in self.left_at:
            self.left_at[origin] = time.thread_time_ns()
        if target in self.left_at:
            _others[target] += time.thread_time_ns() - self.left_at[target]
        if self.earlier:
            self.earlier(event, between)


@contextmanager
def timed_apart() -> Iterator[None]:
    """Makes `cpu_time` leave out other greenlets' work."""
    greenlet = sys.modules.get("greenlet")
    own = greenlet.getcurrent() if greenlet and hasattr(greenlet, "settrace") else None
    if greenlet is None or own is None or own.parent is None or own in _others:
        yield
        return
    if not isinstance(switches := greenlet.gettrace(), _Switches):
        greenlet.settrace(switches := _Switches(switches))
    _others[own] = switches.left_at[own] = 0
    try:
        yield
    finally:
        del _others[own], switches.left_at[own]
        if not switches.left_at and greenlet.gettrace() is switches:
            greenlet.settrace(switches.earlier)
