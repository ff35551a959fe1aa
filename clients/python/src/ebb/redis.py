"""redis-py as a store that baseline and plans share. It needs no import of redis-py."""

import inspect
from collections.abc import Callable
from typing import Any, TypeVar

from ._plan import current, read
from ._types import PlanEnded, PlanError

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
        if hasattr(batch, "immediate_execute_command"):  # A cluster's pipeline may lack it.
            batch.immediate_execute_command = as_read(name, batch.immediate_execute_command)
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
    for method in ("pubsub", "monitor", "client"):
        if hasattr(client, method):
            vars(client)[method] = _outside_plans(method, getattr(client, method))
    if pool := getattr(for_plans, "connection_pool", None):
        pool.get_connection = (_while_wanted_async if is_async else _while_wanted)(pool.get_connection, pool.release)
    vars(client)[closer] = aclose if is_async else close
    return client


def _as_read(name: str, round_trip: _Method) -> _Method:
    def timed(*args: object, **options: object) -> object:
        with read(name):
            return round_trip(*args, **options)

    return timed


def _as_async_read(name: str, round_trip: _Method) -> _Method:
    def begin(*args: object, **options: object) -> object:
        async def timed() -> object:
            with read(name):
                return await round_trip(*args, **options)

        return scope.async_step(timed) if (scope := current.get()) else timed()

    return begin


def _outside_plans(name: str, method: _Method) -> _Method:
    """Refuses a plan whatever has a connection of its own, since Ebb would not see its commands."""

    def checked(*args: object, **options: object) -> object:
        if scope := current.get():
            with scope.step():
                raise PlanError(f"ebb: a plan cannot use Redis's {name}(), but only commands and pipelines")
        return method(*args, **options)

    return checked


def _has_ended() -> bool:
    scope = current.get()
    return scope is not None and not scope.run.time_left()


def _while_wanted(get_connection: _Method, release: _Method) -> _Method:
    """Keeps back a command whose plan has ended while it waited for a connection, or for its handshake."""

    def get(*args: object, **options: object) -> object:
        connection = get_connection(*args, **options)
        if _has_ended():
            release(connection)
            raise PlanEnded
        return connection

    return get


def _while_wanted_async(get_connection: _Method, release: _Method) -> _Method:
    async def get(*args: object, **options: object) -> object:
        connection = await get_connection(*args, **options)
        if _has_ended():
            await release(connection)
            raise PlanEnded
        return connection

    return get
