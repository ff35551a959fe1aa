"""redis-py as a store that baseline and plans share. It needs no import of redis-py."""

import inspect
from collections.abc import Callable
from typing import Any, TypeVar

from ._plan import current, read

__all__ = ["store"]

R = TypeVar("R")
_Method = Callable[..., Any]  # redis-py's are untyped, and return an awaitable under asyncio


def store(name: str, connect: Callable[[], R]) -> R:
    """Returns a Redis client whose commands and pipelines count as reads of the store with this name.

    `connect` makes a `redis.Redis` or a `redis.asyncio.Redis`. It is called twice, so that plans have
    connections of their own and can never take those that baseline needs.
    """
    client, for_plans = connect(), connect()

    def own(method: str) -> _Method:
        in_baseline, in_plan = getattr(client, method), getattr(for_plans, method)
        return lambda *args, **options: (in_baseline if current.get() is None else in_plan)(*args, **options)

    is_async = inspect.iscoroutinefunction(getattr(client, "execute_command", None))
    as_read = _as_async_read if is_async else _as_read
    new_pipeline = own("pipeline")

    def pipeline(*args: object, **options: object) -> object:
        batch = new_pipeline(*args, **options)
        batch.execute = as_read(name, batch.execute)
        return batch

    closer = "aclose" if is_async else "close"
    closes = getattr(client, closer), getattr(for_plans, closer)

    def close() -> None:
        for each in closes:
            each()

    async def aclose(*args: object, **options: object) -> None:
        for each in closes:
            await each(*args, **options)

    vars(client).update(execute_command=as_read(name, own("execute_command")), pipeline=pipeline)
    vars(client)[closer] = aclose if is_async else close
    return client


def _as_read(name: str, round_trip: _Method) -> _Method:
    def timed(*args: object, **options: object) -> object:
        with read(name):
            return round_trip(*args, **options)

    return timed


def _as_async_read(name: str, round_trip: _Method) -> _Method:
    async def timed(*args: object, **options: object) -> object:
        with read(name):
            return await round_trip(*args, **options)

    return timed
