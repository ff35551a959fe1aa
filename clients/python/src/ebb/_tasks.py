"""The asyncio tasks that a plan starts. Each is charged to the plan, and notes whether its result was taken."""

import asyncio
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar

from . import _cpu
from ._plan import Branch, branch, current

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
            return _PlanTask(_cpu.Metered(code, scope.run), loop=loop, **options)
        return self._earlier(loop, code, **options) if self._earlier else asyncio.Task(code, loop=loop, **options)


class _PlanTask(asyncio.Task[T]):
    def __init__(self, code: Coroutine[Any, Any, T], **options: Any) -> None:
        self._branch = Branch(branch.get())
        outer = branch.set(self._branch)  # The task copies the context.
        try:
            super().__init__(code, **options)
        finally:
            branch.reset(outer)

    def __await__(self) -> Generator[Any, None, T]:
        yield from super().__await__()
        return self.result()

    def result(self) -> T:
        self._branch.taken = self.done()
        return super().result()

    def exception(self) -> BaseException | None:
        """A task group asks only this of its tasks."""
        self._branch.taken = self.done()
        return super().exception()
