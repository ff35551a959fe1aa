"""Times what a request's task does after its last `do`, since it keeps its place until then."""

import asyncio
import time
import weakref
from typing import Any

from . import _wire
from ._session import Session

_APART = 0.02  # between the tasks that are timed


class Rests:
    """Tells the agent of a few tasks' rests."""

    def __init__(self) -> None:
        self._latest: weakref.WeakKeyDictionary[asyncio.Task[Any], tuple[Session, str, float]]
        self._latest = weakref.WeakKeyDictionary()
        self._next = 0.0

    def watch(self, session: Session, endpoint: str) -> None:
        """Is called as `do` returns. A later call in the same task takes this one's place."""
        task, now = asyncio.current_task(), time.monotonic()
        if task is None:
            return
        if task not in self._latest:
            if now < self._next:
                return
            self._next = now + _APART
            task.add_done_callback(self._report)
        self._latest[task] = session, endpoint, now

    def _report(self, task: asyncio.Task[Any]) -> None:
        session, endpoint, since = self._latest.pop(task)
        if session.alive:
            took = _wire.integer(int((time.monotonic() - since) * 1e9))
            session.send(_wire.frame(_wire.RESTED, 0, _wire.text(endpoint) + took))
