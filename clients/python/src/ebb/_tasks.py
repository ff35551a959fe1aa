"""The asyncio tasks of a plan. Each is charged to the plan, and holds its steps' answers until its result is taken."""

import asyncio
import sys
from collections.abc import Callable, Coroutine, Generator, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

from . import _cpu
from ._plan import Run, current, in_hand
from ._types import PlanError

T = TypeVar("T")


def watch(loop: asyncio.AbstractEventLoop) -> None:
    """Is called for each plan, since the application may have set a task factory of its own meanwhile."""
    if not isinstance(factory := loop.get_task_factory(), _Factory):
        loop.set_task_factory(_Factory(factory))


class _Factory:
    """Makes the tasks of plans, and leaves all others to the loop's earlier factory."""

    def __init__(self, earlier: Callable[..., asyncio.Future[Any]] | None) -> None:
        self._earlier = earlier

    def __call__(self, loop: asyncio.AbstractEventLoop, code: Any, **options: Any) -> asyncio.Future[Any]:
        if (scope := current.get()) and asyncio.iscoroutine(code):
            return PlanTask(code, scope.run, loop=loop, **options)
        return self._earlier(loop, code, **options) if self._earlier else asyncio.Task(code, loop=loop, **options)


class PlanTask(asyncio.Task[T]):
    """Its answers pass to the task that takes its result. In any other case they stay here, which fails the plan.

    A done-callback runs whether or not the plan still waits, so it takes nothing. Those of asyncio itself do, for
    the task that added them, since they are how `gather` and its like wait.
    """

    def __init__(self, code: Coroutine[Any, Any, T], run: Run, **options: Any) -> None:
        self._run, self._taken = run, False
        self._answers: set[int] = set()
        maker = asyncio.current_task(options.get("loop"))
        self.in_library: bool = isinstance(maker, PlanTask) and maker.in_library
        outer = in_hand.set(self._answers)  # The task copies the context.
        try:
            super().__init__(_cpu.Metered(code, run), **options)
        finally:
            in_hand.reset(outer)

    def _hand_over(self) -> None:
        self._taken = True
        in_hand.get(set()).update(self._answers)

    def __await__(self) -> Generator[Any, None, T]:
        yield from super().__await__()
        return self.result()

    def result(self) -> T:
        value = super().result()
        if _cpu.in_turn() or _caller().startswith("asyncio."):
            self._hand_over()
        return value

    def exception(self) -> BaseException | None:
        """A task group asks only this of its tasks."""
        if (error := super().exception()) is None and _caller() == "asyncio.taskgroups":
            self._hand_over()
        return error

    def cancel(self, msg: object = None) -> bool:
        """Whether the plan needed the work cannot be seen, so it fails. Timeouts come here too."""
        if not self._taken and not self.in_library:
            self._run.blame(PlanError("ebb: the plan cancelled one of its tasks, or let it time out"))
        return super().cancel(msg)


@contextmanager
def in_library() -> Iterator[None]:
    """Lets the client that makes a step cancel tasks, as in a race of two connections. The step must still succeed."""
    task = asyncio.current_task()
    if not isinstance(task, PlanTask) or task.in_library:
        yield
        return
    task.in_library = True
    try:
        yield
    finally:
        task.in_library = False


def _caller() -> str:
    """Returns the module that has called the present method."""
    frame = sys._getframe(1).f_back
    return str(frame.f_globals.get("__name__")) if frame else ""
