"""redis-py as a store that baseline and plans share. It needs no import of redis-py."""

import inspect
from collections.abc import Callable
from typing import Any, Protocol, TypeVar

from . import aio
from ._plan import current
from ._threads import read
from ._types import PlanEnded, PlanError

__all__ = ["store"]

R = TypeVar("R")
_Method = Callable[..., Any]  # redis-py's are untyped, and return an awaitable under asyncio


def store(name: str, connect: Callable[[], R]) -> R:
    """Returns a Redis client whose commands and pipelines count as reads of the store with this name.

    `connect` makes a `Redis` or a `RedisCluster`, for threads or asyncio. It is called twice, so that plans have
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
    elif nodes := getattr(for_plans, "nodes_manager", None):
        (_guard_async_cluster if is_async else _guard_cluster)(nodes)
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
            async with aio.read(name):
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


class _Nodes(Protocol):
    """A cluster client's manager of nodes."""

    startup_nodes: dict[str, Any]
    nodes_cache: dict[str, Any]
    connection_kwargs: dict[str, Any]
    create_redis_node: _Method


def _guard_cluster(nodes: _Nodes) -> None:
    """Guards the pool of each node, including those that join later."""
    create = nodes.create_redis_node

    def guard(client: object) -> object:
        if pool := getattr(client, "connection_pool", None):
            pool.get_connection = _while_wanted(pool.get_connection, pool.release)
        return client

    nodes.create_redis_node = lambda *args, **options: guard(create(*args, **options))
    for node in (nodes.startup_nodes | nodes.nodes_cache).values():
        guard(node.redis_connection)


def _guard_async_cluster(nodes: _Nodes) -> None:
    """Guards each connection, since these nodes have no pools, and connect as they send."""
    create = nodes.connection_kwargs["connection_class"]

    def guarded(**options: object) -> object:
        connection, withheld = create(**options), False
        send, receive = connection.send_packed_command, connection.read_response

        async def send_if_wanted(*args: object, **options: object) -> None:
            nonlocal withheld
            if connects := not connection.is_connected:
                await connection.connect()
            if not (withheld := connects and _has_ended()):
                await send(*args, **options)

        async def receive_if_sent(*args: object, **options: object) -> object:
            if withheld:  # A node never frees a connection whose send has raised.
                raise PlanEnded
            return await receive(*args, **options)

        connection.send_packed_command, connection.read_response = send_if_wanted, receive_if_sent
        return connection

    nodes.connection_kwargs["connection_class"] = guarded
    for node in nodes.startup_nodes.values():
        node.connection_class = guarded
