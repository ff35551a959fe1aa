"""A round trip to Redis, as baseline's client makes it and as the plans' does."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from contextvars import ContextVar
from typing import Any

from . import _threads, aio
from ._plan import Scope, current, scope_for_a_read
from ._read import OwnRead, borrowing, for_baseline

Method = Callable[..., Any]  # redis-py's are untyped, and return an awaitable under asyncio
Around = Callable[[], AbstractContextManager[object]]

in_read: ContextVar[bool] = ContextVar("ebb_in_redis_read", default=False)


def within(around: Around, method: Method, is_async: bool) -> Method:
    def call(*args: object, **options: object) -> object:
        with around():
            return method(*args, **options)

    async def call_async(*args: object, **options: object) -> object:
        with around():
            return await method(*args, **options)

    return call_async if is_async else call


def if_in_a_plan(store: str) -> AbstractContextManager[None]:
    """Goes around any use of baseline's connections."""
    if (scope := current.get()) is None:
        return nullcontext()
    return borrowing(
        scope.run,
        f"ebb: a plan called baseline's client of the store {store!r}. Have it call ebb.redis.for_plans(client), "
        "or wait for what baseline has read",
    )


def on_baselines(store: str, is_async: bool, round_trip: Method) -> Method:
    """Makes it at once, one time, and whoever asks."""
    return within(lambda: if_in_a_plan(store) if current.get() else for_baseline(store), round_trip, is_async)


def on_plans(store: str, is_async: bool, round_trip: Method) -> Method:
    """Makes it in its plan's turn, and not once the plan has ended."""

    def in_turn(scope: Scope, args: tuple[object, ...], options: dict[str, object]) -> object:
        trip = _Trip(scope)
        with trip.as_redis_py_would_end(), _threads.take_turn(scope, store, OwnRead), trip.judged():
            trip.answer = round_trip(*args, **options)
        return trip.answer

    async def in_turn_async(scope: Scope, args: tuple[object, ...], options: dict[str, object]) -> object:
        trip = _Trip(scope)
        with trip.as_redis_py_would_end():
            async with aio._take_turn(scope, store, OwnRead):
                with trip.judged():
                    trip.answer = await round_trip(*args, **options)
        return trip.answer

    def call(*args: object, **options: object) -> object:
        if in_read.get() or (args == ("PING",) and current.get() is None):
            return round_trip(*args, **options)
        scope = scope_for_a_read("the plans' Redis client")
        if is_async:
            return scope.async_step(lambda: in_turn_async(scope, args, options))
        return in_turn(scope, args, options)

    return call


class _Trip:
    """Redis-py raises for a missing script, which is no fault of the store's, and may return failures as values."""

    def __init__(self, scope: Scope) -> None:
        self.answer: object = None
        self._scope = scope
        self._withheld: Exception | None = None  # It fails the plan, but is not raised to the caller.
        self._no_script: Exception | None = None

    @contextmanager
    def judged(self) -> Iterator[None]:
        """Goes inside the read, and raises exactly when the store has failed."""
        outer = in_read.set(True)
        try:
            yield
        except Exception as error:
            if type(error).__name__ != "NoScriptError":
                raise
            self._scope.run.blame(error)  # The plan goes on, and may load the script for the next.
            self._no_script = error
        finally:
            in_read.reset(outer)
        for each in self.answer if isinstance(self.answer, list) else ():
            if isinstance(each, Exception):
                self._withheld = each
                raise each

    @contextmanager
    def as_redis_py_would_end(self) -> Iterator[None]:
        """Goes around the read, and undoes for the caller what `judged` has changed."""
        try:
            yield
        except Exception as error:
            if error is not self._withheld:
                raise
        if self._no_script is not None:
            raise self._no_script
