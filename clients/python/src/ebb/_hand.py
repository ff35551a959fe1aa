"""Follows the answers of a plan's steps, and who else may be waiting for them."""

import asyncio
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextvars import ContextVar
from types import FrameType
from typing import Any


class Hand:
    """What one of a plan's tasks holds. The threads that it starts share it."""

    def __init__(self, task: "asyncio.Task[Any] | None" = None, loop: asyncio.AbstractEventLoop | None = None) -> None:
        self.answers: set[int] = set()
        self._task, self._loop = id(task), loop
        self._maker = in_hand.get(None) if loop else None
        self.awaited = loop is None  # by the plan
        self.shielded = self.has_callback = self.joined_by_baseline = self.began_in_time = False
        self.open_steps = 0
        self.other_waits = 0  # how often the task has waited for what is neither a step nor a task of a plan
        self._makers_other_waits = self._maker.other_waits if self._maker else 0

    def take(self, answers: Iterable[int]) -> None:
        if not self._is_borrowed():
            self.answers.update(answers)

    def take_from_a_thread(self, answer: int) -> None:
        """An executor's job holds its answers until the result of its future is asked for."""
        if (job := _present_job()) is None:
            self.take((answer,))
            return
        if "ebb_answers" not in vars(job):
            held: list[tuple[Hand, int]] = []
            vars(job).update(ebb_answers=held, result=_handing_over(job.result, held))
        vars(job)["ebb_answers"].append((self, answer))

    def _is_borrowed(self) -> bool:
        """Reports whether Ebb did not make the present task, which has this hand only by a copy of the context."""
        if self._loop is None or self._loop is not asyncio._get_running_loop():
            return False
        task = asyncio.current_task(self._loop)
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
        return leaves or self.baseline_waits() or self._is_borrowed()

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


def _present_job() -> "Future[object] | None":
    frame: FrameType | None = sys._getframe()
    while frame:
        is_the_executors = frame.f_globals.get("__name__") == "concurrent.futures.thread"
        if is_the_executors and isinstance(job := getattr(frame.f_locals.get("self"), "future", None), Future):
            return job
        frame = frame.f_back
    return None


def _handing_over(result: Callable[[float | None], object], held: list[tuple[Hand, int]]) -> Callable[..., object]:
    def take(timeout: float | None = None) -> object:
        value = result(timeout)
        for hand, answer in held:
            hand.answers.add(answer)
        return value

    return take
