"""Follows the answers of a plan's steps, and who else may be waiting for them."""

import asyncio
from collections.abc import Iterable
from contextvars import ContextVar
from typing import Any


class Hand:
    """What one of a plan's tasks holds. The threads that it starts share it."""

    def __init__(self, task: "asyncio.Task[Any] | None" = None, loop: asyncio.AbstractEventLoop | None = None) -> None:
        self.answers: set[int] = set()
        self._task, self._loop = id(task), loop
        self._maker = in_hand.get(None) if loop else None
        self.awaited = loop is None  # by the plan
        self.shielded = self.has_callback = self.joined_by_baseline = self.began_in_time = False

    def take(self, answers: Iterable[int]) -> None:
        if (task := self._borrower()) is None or is_awaited(task):
            self.answers.update(answers)

    def _borrower(self) -> "asyncio.Task[Any] | None":
        """Returns the present task if Ebb did not make it, so that it has this hand only by a copy of the context."""
        if self._loop is None or self._loop is not asyncio._get_running_loop():
            return None
        task = asyncio.current_task(self._loop)
        return None if id(task) == self._task else task

    def _with_makers(self) -> Iterable["Hand"]:
        hand: Hand | None = self
        while hand:
            yield hand
            hand = hand._maker

    def baseline_waits(self) -> bool:
        return any(hand.joined_by_baseline for hand in self._with_makers())

    def may_be_shared(self) -> bool:
        """Reports whether the present work's result can leave the plan, so that baseline may come to wait for it."""
        leaves = any(hand.shielded or (hand.has_callback and not hand.awaited) for hand in self._with_makers())
        return leaves or self.baseline_waits() or self._borrower() is not None

    def is_background(self) -> bool:
        """Reports whether the plan has only started the present work, as it may a batcher, and never waited for it."""
        return any(hand.began_in_time and not hand.awaited for hand in self._with_makers())


in_hand: ContextVar[Hand] = ContextVar("ebb_in_hand")


def waiter_behind(callback: object) -> str:
    """Names the part of asyncio that a done-callback is from, such as "gather". It is empty for anyone else's."""
    function = getattr(callback, "func", callback)
    if isinstance(getattr(function, "__self__", None), asyncio.Task):
        return "await"
    is_asyncios = str(getattr(function, "__module__", "")).startswith("asyncio.")
    return str(getattr(function, "__qualname__", "")).partition(".")[0] if is_asyncios else ""


def is_awaited(future: "asyncio.Future[Any]") -> bool:
    """Reports whether anything is now waiting to take the result of a future that Ebb cannot follow later."""
    return any(waiter_behind(callback) not in ("", "shield", "_wait") for callback, _ in future._callbacks or ())
