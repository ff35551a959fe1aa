"""Each round trip to Redis as one read, in which every command needs its own good answer."""

import asyncio
import hashlib
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from contextvars import ContextVar
from typing import Any
from weakref import WeakKeyDictionary, WeakValueDictionary

from . import aio
from ._hand import in_hand
from ._plan import Scope, current
from ._redis_again import Again, Contact
from ._threads import read

Method = Callable[..., Any]  # redis-py's are untyped, and return an awaitable under asyncio
Fallback = Callable[..., Again | None]  # takes a round trip's arguments, just before it is made

_POLL = 0.001  # seconds

in_read: ContextVar[Contact | None] = ContextVar("ebb_in_redis_read", default=None)

# A command that got NOSCRIPT stays an unfinished step, until the plan runs that script with those keys and arguments.
_owed: WeakKeyDictionary[Scope, dict[tuple[bytes, ...], list[int]]] = WeakKeyDictionary()

_self_loading: WeakValueDictionary[bytes, Any] = WeakValueDictionary()  # redis-py's scripts, by hash


def noting_scripts(register_script: Method) -> Method:
    def register(*args: object, **options: object) -> object:
        script = register_script(*args, **options)
        _self_loading[script.sha.encode()] = script
        return script

    return register


def as_read(store: str, round_trip: Method, fallback: Fallback | None = None) -> Method:
    def timed(*args: object, **options: object) -> object:
        trip = _Trip(args, options, fallback)
        with trip.as_redis_py_would_end(), read(store), trip.judged():
            trip.answer = round_trip(*args, **options)
        if trip.again is None:
            return trip.answer
        with trip.outside_the_plan() as may_send:
            while not may_send():
                time.sleep(_POLL)
            return trip.again.send()

    return timed


def as_async_read(store: str, round_trip: Method, fallback: Fallback | None = None) -> Method:
    def begin(*args: object, **options: object) -> object:
        # The step begins now, so that it counts even if it is cancelled before its first turn.
        step = scope.step(scope.begin(), even_late=True) if (scope := current.get()) else nullcontext()

        async def timed() -> object:
            trip = _Trip(args, options, fallback)
            with trip.as_redis_py_would_end(), step:
                async with aio.read(store):
                    with trip.judged():
                        trip.answer = await round_trip(*args, **options)
            if trip.again is None:
                return trip.answer
            with trip.outside_the_plan() as may_send:
                while not may_send():  # noqa: ASYNC110 - Its plan may have threads and several loops.
                    await asyncio.sleep(_POLL)
                return await trip.again.send()

        return timed()

    return begin


class _Trip:
    """Redis-py raises for a missing script, which is no failure, and may return a pipeline's failures as values."""

    def __init__(self, args: tuple[object, ...], options: dict[str, object], fallback: Fallback | None) -> None:
        self.answer: object = None
        self.again: Again | None = None  # is set once the trip has failed, if baseline's client must make it
        self._args, self._options, self._fallback = args, options, fallback
        self._scope = current.get()  # Inside a read that baseline may share, there is none.
        self._withheld: Exception | None = None  # It fails the plan, but is not raised to the caller.
        self._no_script: Exception | None = None

    @contextmanager
    def judged(self) -> Iterator[None]:
        """Goes inside the read, and raises exactly when a plan's read has failed."""
        if (scope := self._scope) is None:
            yield
            return
        again = self._fallback(*self._args, **self._options) if self._fallback else None
        contact = in_read.get() or Contact()  # A pipeline loads its scripts in reads of their own.

        def failed(error: Exception) -> None:
            if again and again.only_if_awaited and not in_hand.get(scope.hand).baseline_waits():
                return
            if again and scope.may_serve_baseline() and again.is_safe(error, contact):
                scope.run.blame(error)
                self.again, self._withheld = again, error

        owed, outer = _owed.setdefault(scope, {}), in_read.set(contact)
        try:
            yield
        except Exception as error:
            if type(error).__name__ != "NoScriptError" or not (script := _invocation(self._args)):
                failed(error)
                raise
            if again and scope.may_serve_baseline() and script[0] not in _self_loading:
                self.again = again  # Baseline's server may have it, and the caller may have no way to load it.
            else:
                self._no_script = error
            owed.setdefault(script, []).append(scope.begin())
            return
        finally:
            in_read.reset(outer)
        for each in self.answer if isinstance(self.answer, list) else ():
            if isinstance(each, Exception):
                self._withheld = each
                failed(each)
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
            if error is not self._withheld:
                raise
        if self._no_script is not None:
            raise self._no_script

    @contextmanager
    def outside_the_plan(self) -> Iterator[Callable[[], bool]]:
        """Gives a function that says when baseline's client may be used.

        A plan's reads take one of its connections at a time, unless baseline is seen to wait for them.
        """
        assert self._scope
        hand, ration, borrowed = in_hand.get(self._scope.hand), self._scope.run.ration, False

        def may_send() -> bool:
            nonlocal borrowed
            return hand.baseline_waits() or (borrowed := ration.borrowing.acquire(blocking=False))

        if not hand.baseline_waits():
            ration.spend()
        outside = current.set(None)
        try:
            yield may_send
        finally:
            if borrowed:
                ration.borrowing.release()
            with suppress(ValueError):  # A coroutine that is collected has left its context.
                current.reset(outside)


def _invocation(args: tuple[object, ...]) -> tuple[bytes, ...]:
    """Is a script's hash with its keys and arguments, and empty for any other command."""
    words = [bytes(arg) if isinstance(arg, bytes | bytearray | memoryview) else str(arg).encode() for arg in args]
    name = words[0].upper().removesuffix(b"_RO") if len(words) > 1 else b""
    if name == b"EVAL":
        return (hashlib.sha1(words[1], usedforsecurity=False).hexdigest().encode(), *words[2:])
    return tuple(words[1:]) if name == b"EVALSHA" else ()
