"""Each round trip to Redis as one read, in which every command needs its own good answer."""

import hashlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from typing import Any
from weakref import WeakKeyDictionary

from . import aio
from ._hand import in_hand
from ._plan import Scope, current
from ._threads import read

Method = Callable[..., Any]  # redis-py's are untyped, and return an awaitable under asyncio

in_read: ContextVar[bool] = ContextVar("ebb_in_redis_read", default=False)

# A command that got NOSCRIPT stays an unfinished step, until the plan runs that script with those keys and arguments.
_owed: WeakKeyDictionary[Scope, dict[tuple[bytes, ...], list[int]]] = WeakKeyDictionary()


def is_plans() -> bool:
    """Reports whether the present work belongs on the plans' connections, as theirs does until baseline awaits it."""
    if current.get() is None and not in_read.get():
        return False
    return not ((hand := in_hand.get(None)) and hand.baseline_waits())


def as_read(store: str, round_trip: Method) -> Method:
    def timed(*args: object, **options: object) -> object:
        trip = _Trip(args)
        with trip.as_redis_py_would_end(), read(store), trip.judged():
            trip.answer = round_trip(*args, **options)
        return trip.answer

    return timed


def as_async_read(store: str, round_trip: Method) -> Method:
    def begin(*args: object, **options: object) -> object:
        # The step begins now, so that it counts even if it is cancelled before its first turn.
        step = scope.step(scope.begin(), even_late=True) if (scope := current.get()) else nullcontext()

        async def timed() -> object:
            trip = _Trip(args)
            with trip.as_redis_py_would_end(), step:
                async with aio.read(store):
                    with trip.judged():
                        trip.answer = await round_trip(*args, **options)
            return trip.answer

        return timed()

    return begin


class _Trip:
    """Redis-py raises for a missing script, which is no failure, and may return a pipeline's failures as values."""

    def __init__(self, args: tuple[object, ...]) -> None:
        self.answer: object = None
        self._args = args
        self._scope = current.get()  # Inside a read that baseline may share, there is none.
        self._returned: Exception | None = None
        self._no_script: Exception | None = None

    @contextmanager
    def judged(self) -> Iterator[None]:
        """Goes inside the read, and raises exactly when a plan's read has failed."""
        if (scope := self._scope) is None:
            yield
            return
        owed, outer = _owed.setdefault(scope, {}), in_read.set(True)
        try:
            yield
        except Exception as error:
            if type(error).__name__ != "NoScriptError" or not (script := _invocation(self._args)):
                raise
            self._no_script = error
            owed.setdefault(script, []).append(scope.begin())
            return
        finally:
            in_read.reset(outer)
        for each in self.answer if isinstance(self.answer, list) else ():
            if isinstance(each, Exception):
                self._returned = each
                raise each
        if owed and (steps := owed.get(_invocation(self._args))):
            with scope.step(steps.pop(), even_late=True):
                pass

    @contextmanager
    def as_redis_py_would_end(self) -> Iterator[None]:
        """Goes around the read, and undoes for the caller what `judged` has changed."""
        try:
            yield
        except Exception as error:
            if error is not self._returned:
                raise
        if self._no_script is not None:
            raise self._no_script


def _invocation(args: tuple[object, ...]) -> tuple[bytes, ...]:
    """Is a script's hash with its keys and arguments, and empty for any other command."""
    words = [bytes(arg) if isinstance(arg, bytes | bytearray | memoryview) else str(arg).encode() for arg in args]
    name = words[0].upper().removesuffix(b"_RO") if len(words) > 1 else b""
    if name == b"EVAL":
        return (hashlib.sha1(words[1], usedforsecurity=False).hexdigest().encode(), *words[2:])
    return tuple(words[1:]) if name == b"EVALSHA" else ()
