"""The asyncio tasks of a plan. Each is charged to the plan, and holds its steps' answers until its result is taken."""

import asyncio
import concurrent.futures
import sys
from collections.abc import Callable, Coroutine, Generator, Iterator
from contextlib import contextmanager, suppress
from contextvars import Context, copy_context
from types import FrameType
from typing import Any, TypeVar

from . import _cpu, _flights, _jobs
from ._hand import Hand, in_hand, in_library, waiter_behind
from ._plan import Run, current
from ._types import PlanError

T = TypeVar("T")

_watched: set[type] = set()


def watch() -> None:
    """Has Ebb make the tasks of plans, on the present loop and on any that a plan may make.

    It leaves task factories alone, since anyio and others look at those.
    """
    loop, uvloop = asyncio._get_running_loop(), sys.modules.get("uvloop")
    for kind in asyncio.BaseEventLoop, getattr(uvloop, "Loop", None), loop and type(loop):
        if isinstance(kind, type) and _watched.isdisjoint(kind.__mro__):
            _watched.add(kind)
            _make_plans_tasks(kind)
            _make_plans_jobs(kind)


def _make_plans_tasks(kind: Any) -> None:
    earlier = kind.create_task

    def create_task(self: asyncio.AbstractEventLoop, coro: Coroutine[Any, Any, T], **options: Any) -> object:
        context = options.get("context")
        if (scope := current.get() if context is None else context.get(current)) and asyncio.iscoroutine(coro):
            return PlanTask(coro, scope.run, self, **options)
        return earlier(self, coro, **options)

    kind.create_task = create_task


def _make_plans_jobs(kind: Any) -> None:
    """`run_in_executor` and `to_thread` get their futures from `wrap_future`, which is imported by name."""
    earlier, wrap_future = kind.create_future, asyncio.wrap_future.__code__

    def create_future(self: asyncio.AbstractEventLoop) -> object:
        if (scope := current.get()) and (caller := sys._getframe(1)).f_code is wrap_future:
            return _Job(caller.f_locals["future"], scope.run, self)
        future = earlier(self)
        if _flights.in_baseline() and (caller := sys._getframe(1)).f_code is wrap_future:
            _flights.note_wrapper(future, caller.f_locals["future"])
        return future

    kind.create_future = create_future


class _Turns(Coroutine[Any, Any, T]):
    """A plan's coroutine, each of whose turns on the loop is charged to the plan."""

    def __init__(self, code: Coroutine[Any, Any, T], run: Run, hand: Hand) -> None:
        self._code, self._run, self._hand = code, run, hand

    def _turn(self, resume: Callable[..., object], *args: object) -> object:
        if in_hand.get(None) is not self._hand:  # Tasks may be given one context to share.
            in_hand.set(self._hand)
            self._hand.began_in_time |= self._run.time_left() > 0
        awaits = _cpu.metered(self._run, resume, *args)
        self._hand.other_waits += not (awaits is None or isinstance(awaits, PlanTask) or self._hand.open_steps)
        return awaits

    def send(self, value: object) -> object:
        return self._turn(self._code.send, value)

    def throw(self, *error: object) -> object:
        return self._turn(self._code.throw, *error)

    def close(self) -> None:
        self._code.close()

    def __await__(self) -> Generator[Any, None, T]:
        return self._code.__await__()

    def __getattr__(self, name: str) -> object:
        """Debuggers and anyio look at a coroutine's frame."""
        return getattr(self._code, name)


def _pass_on(answers: set[int], taker: FrameType) -> bool:
    """Gives answers to the code that has asked for a result, and reports whether that counts as taking them."""
    module = str(taker.f_globals.get("__name__"))
    # The callbacks of gather and shield fill a future of their own, which the plan may have abandoned.
    outer = taker.f_locals.get("outer") if module == "asyncio.tasks" else None
    if outer is not None:
        _put_into(outer, answers)
        return True
    if not module.startswith(("asyncio.", _jobs.ANYIO)) and not _cpu.in_turn() and asyncio._get_running_loop():
        return False
    if (hand := in_hand.get(None)) is None:
        return True
    if module == "asyncio.futures" and (job := taker.f_locals.get("concurrent")):  # run_coroutine_threadsafe
        _jobs.hold_in(job, hand, tuple(answers))
    else:
        hand.take(answers)
    return True


def _put_into(future: Any, answers: set[int]) -> None:
    if not isinstance(future, _AsyncioGathering):  # A shield's is of a class that cannot be changed.
        _give_to_waiters(future, answers)
        return
    if not isinstance(future, _Gathering):
        future.__class__, future.answers = _Gathering, set()
    future.answers |= answers


def _give_to_waiters(future: asyncio.Future[Any], answers: set[int]) -> None:
    """Gives answers to whatever is now waiting for a future, and sure to take its result."""
    for callback, context in future._callbacks or ():
        waiter = waiter_behind(callback)
        if isinstance(task := getattr(callback, "__self__", None), PlanTask):
            task.hand.answers |= answers
        elif waiter == "_release_waiter" and (hand := context.get(in_hand)):  # wait_for, before Python 3.12
            hand.answers |= answers
        elif waiter == "gather":
            cells = dict(zip(callback.__code__.co_freevars, callback.__closure__ or (), strict=True))
            _put_into(cells["outer"].cell_contents, answers)


class _Asked:
    """Has a future's `await` always call `result`, which asyncio's own skips.

    It has no base, since nest_asyncio makes `asyncio.Future` another class than that of `gather`.
    """

    __slots__ = ()

    def __await__(self: Any) -> Generator[Any, None, Any]:
        if not self.done():
            yield from super().__await__()  # type: ignore[misc]
        return self.result()


_AsyncioGathering: Any = vars(asyncio.tasks)["_GatheringFuture"]


class _Gathering(_Asked, _AsyncioGathering):  # type: ignore[misc]
    """The future of a `gather`, which holds its tasks' answers until its own result is taken."""

    answers: set[int]

    def set_result(self, value: object) -> None:
        _give_to_waiters(self, self.answers)  # A task that already awaits it will not ask.
        super().set_result(value)

    def result(self) -> object:
        value = super().result()
        _pass_on(self.answers, sys._getframe(1))
        return value


def _note_wait(work: asyncio.Future[Any], waiter: str) -> None:
    """An `await` ends only with the work, or by a cancellation. Other ways of waiting may leave it behind."""
    if waiter not in ("", "await", "WorkerThread") and (scope := current.get()):
        scope.needs(work, work.done)


def _note_cancellation(run: Run) -> None:
    """Whether the plan needed the work cannot be seen, so it fails. Timeouts come here too."""
    run.blame(PlanError("ebb: the plan cancelled one of its tasks, or let it time out"))


class _Job(_Asked, asyncio.Future[T]):
    """A loop's future for an executor's job, which holds its answers until this one's result is taken."""

    def __init__(self, job: "concurrent.futures.Future[T]", run: Run, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(loop=loop)
        self._job, self._run, self._in_library = job, run, in_library.get()

    def add_done_callback(self, callback: Callable[[Any], object], /, *, context: Context | None = None) -> None:
        if (waiter := waiter_behind(callback)) != "_chain_future":
            _note_wait(self, waiter)
        super().add_done_callback(callback, context=copy_context() if context is None else context)

    def result(self) -> T:
        value = super().result()
        _pass_on(_jobs.held_by(self._job), sys._getframe(1))
        return value

    def cancel(self, msg: object = None) -> bool:
        if not self.done() and not self._in_library:
            _note_cancellation(self._run)
        return super().cancel(msg)


class PlanTask(_Asked, asyncio.Task[T]):
    """Its answers pass to the task that takes its result. In any other case they stay here, which fails the plan.

    A done-callback runs whether or not the plan still waits, so it takes nothing. Those of asyncio itself do,
    since they are how `gather` and its like wait.
    """

    def __init__(self, code: Coroutine[Any, Any, T], run: Run, loop: asyncio.AbstractEventLoop, **options: Any) -> None:
        self._run, self._taken, self.hand = run, False, Hand(self, loop)
        self.hand.awaited = not loop.is_running()  # as by run_until_complete
        self.in_library = in_library.get()
        super().__init__(_Turns(code, run, self.hand), loop=loop, **options)

    def add_done_callback(self, callback: Callable[[Any], object], /, *, context: Context | None = None) -> None:
        """Every way of waiting for a task comes here."""
        hand, scope, waiter = self.hand, current.get(), waiter_behind(callback)
        if not waiter:
            hand.has_callback = True
        elif scope is None:
            hand.joined_by_baseline = True
            for wake in self._run.on_join.copy():
                wake()
        elif waiter == "shield":
            hand.shielded = True
        else:
            hand.awaited = True
        _note_wait(self, waiter)
        super().add_done_callback(callback, context=copy_context() if context is None else context)

    def result(self) -> T:
        self.hand.asked |= _cpu.in_turn()
        value = super().result()
        self._taken |= _pass_on(self.hand.answers, sys._getframe(1))
        return value

    def exception(self) -> BaseException | None:
        """A task group asks only this of its tasks."""
        self.hand.asked |= _cpu.in_turn()
        error, asker = super().exception(), sys._getframe(1)
        if error is None and asker.f_globals.get("__name__") in ("asyncio.taskgroups", _jobs.ANYIO):
            self._taken |= _pass_on(self.hand.answers, asker)
        return error

    def cancel(self, msg: object = None) -> bool:
        if not self._taken and not self.in_library and not _has_connected(self.get_coro()):
            _note_cancellation(self._run)
        return super().cancel(msg)


def _has_connected(code: object) -> bool:
    """Reports whether a coroutine is in anyio's `connect_tcp`, which cancels its caller's task on success."""
    while frame := getattr(code, "cr_frame", None):
        if frame.f_globals.get("__name__") == "anyio._core._sockets" and frame.f_locals.get("connected_stream"):
            return True
        code = getattr(code, "cr_await", None)
    return False


@contextmanager
def as_library() -> Iterator[None]:
    """Lets the client that makes a step cancel tasks, as in a race of two connections. The step must still succeed."""
    task = asyncio.current_task() if asyncio._get_running_loop() else None
    own = task if isinstance(task, PlanTask) and not task.in_library else None
    outer = in_library.set(True)
    try:
        if own:
            own.in_library = True
        yield
    finally:
        if own:
            own.in_library = False
        with suppress(ValueError):  # A coroutine that is collected has left its context.
            in_library.reset(outer)
