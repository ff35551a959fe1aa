"""Follows the answers of a plan's steps, and who else may be waiting for them."""

import asyncio
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from . import _jobs


class Hand:
    """What one of a plan's tasks holds. The threads that it starts share it."""

    def __init__(self, task: "asyncio.Task[Any] | None" = None, loop: asyncio.AbstractEventLoop | None = None) -> None:
        self.answers: set[int] = set()
        self._task, self._loop = id(task), loop
        self._threads: list[int] = []
        self._maker = in_hand.get(None) if loop else None
        self.awaited = loop is None  # by the plan
        self.asked = False  # whether a plan has asked how the task ended, which it may do without ever waiting
        self.shielded = self.has_callback = self.joined_by_baseline = self.began_in_time = False
        self.blocked_baselines: set[int] = set()  # the ids of those that wait on a future or event that this has made
        self.open_steps = 0
        self.other_waits = 0  # how often the task has waited for what is neither a step nor a task of a plan
        self._makers_other_waits = self._maker.other_waits if self._maker else 0

    @contextmanager
    def on_this_thread(self) -> Iterator[None]:
        """Is for a thread on which Ebb runs a plan or a part, and so always waits for."""
        self._threads.append(ident := threading.get_ident())
        try:
            yield
        finally:
            self._threads.remove(ident)

    def take(self, answers: Iterable[int]) -> None:
        if self._is_borrowed() or not (answers := tuple(answers)):
            return
        on_own_loop = self._loop is not None and self._loop is asyncio._get_running_loop()
        if on_own_loop or threading.get_ident() in self._threads or not _jobs.hold(self, answers):
            self.answers.update(answers)

    def _is_borrowed(self) -> bool:
        """Reports whether Ebb did not make the present task, which has this hand only by a copy of the context."""
        loop = asyncio._get_running_loop()
        task = None if loop is None else asyncio.current_task(loop)
        return task is not None and id(task) != self._task

    def _answers_by_another_way(self) -> bool:
        """Reports whether the plan may get the task's results as from a batcher, through a future of its own."""
        maker_waits = self._maker is not None and self._maker.other_waits > self._makers_other_waits
        return not self.awaited and (self.has_callback or maker_waits)

    def _with_makers(self) -> Iterable["Hand"]:
        hand: Hand | None = self
        while hand:
            yield hand
            hand = hand._maker

    def baseline_waits(self) -> bool:
        return any(hand.joined_by_baseline for hand in self._with_makers())

    def may_be_shared(self) -> bool:
        """Reports whether the present work's result can leave the plan, so that baseline may come to wait for it."""
        leaves = any(hand.shielded or hand._answers_by_another_way() for hand in self._with_makers())
        return leaves or bool(self.blocked_baselines) or self.baseline_waits() or self._is_borrowed()

    def may_be_a_batcher(self) -> bool:
        """Reports whether baseline may get the present work's results unseen. It awaits a shielded task."""
        return self._is_borrowed() or any(not (hand.awaited or hand.shielded) for hand in self._with_makers())

    def is_a_threads_alone(self) -> bool:
        """Reports whether the present work is on a plain thread, for nobody but the plan."""
        return not (asyncio._get_running_loop() or self.may_be_shared() or self.may_be_a_batcher())

    def is_background(self) -> bool:
        """Reports whether the plan has only started the present work, as it may a batcher, and never waited for it."""
        return any(hand.began_in_time and not hand.awaited for hand in self._with_makers())

    def reaches_the_plan(self) -> bool:
        """Reports whether the plan may use the present work's result, and so needs whatever that work has needed."""
        return all(
            hand.awaited or hand.shielded or hand.asked or not hand.began_in_time for hand in self._with_makers()
        )


in_hand: ContextVar[Hand] = ContextVar("ebb_in_hand")
in_library: ContextVar[bool] = ContextVar("ebb_in_library", default=False)  # inside the client that makes a step


def waiter_behind(callback: object) -> str:
    """Names the part of asyncio or anyio that a done-callback is from, such as "gather". For others' it is empty."""
    function = getattr(callback, "func", callback)
    if isinstance(getattr(function, "__self__", None), asyncio.Task):
        return "await"
    is_asyncios = str(getattr(function, "__module__", "")).startswith(("asyncio.", _jobs.ANYIO))
    return str(getattr(function, "__qualname__", "")).partition(".")[0] if is_asyncios else ""
