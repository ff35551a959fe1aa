"""Keeps plans on connections of their own, which they use only inside a read and while they are wanted."""

import copy
import inspect
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any, Protocol, TypeVar

from ._plan import current
from ._redis_reads import Around, Method, in_read, within
from ._types import PlanEnded, PlanError

R = TypeVar("R")


class _Pool(Protocol):
    connection_kwargs: dict[str, object]
    get_connection: Method
    release: Method


class _Nodes(Protocol):
    """A cluster client's manager of nodes."""

    startup_nodes: dict[str, Any]
    nodes_cache: dict[str, Any]
    connection_kwargs: dict[str, Any]
    create_redis_node: Method


def refuse_plans(what: str) -> None:
    if scope := current.get():
        with scope.step():
            raise PlanError(f"ebb: a plan cannot use {what}, but only commands and pipelines of the store's client")


def apart_from(baseline: R, client: R) -> R:
    """Returns client, or a copy with a new pool if it has baseline's."""
    pool = getattr(client, "connection_pool", None)
    if pool is None and client is baseline:
        raise ValueError("ebb: connect must make a new RedisCluster each time, so that plans get their own connections")
    if pool is None or pool is not getattr(baseline, "connection_pool", None):
        return client
    own = copy.copy(client)
    vars(own).update(connection_pool=_pool_like(pool), connection=None, auto_close_connection_pool=True)
    return own


def _pool_like(pool: _Pool) -> _Pool:
    """Each kind of pool keeps its arguments as attributes of the same names."""
    names = {name for kind in type(pool).__mro__[:-1] for name in inspect.signature(kind).parameters}
    names |= {"is_master", "check_connection"}  # A sentinel's pool takes these from among its connections' arguments.
    options = pool.connection_kwargs | {name: value for name, value in vars(pool).items() if name in names}
    for of_the_old_pool in "connection_kwargs", "maint_notifications_pool_handler":
        options.pop(of_the_old_pool, None)
    return type(pool)(**options)


def guard(client: object, is_async: bool) -> None:
    """Guards every connection that the plans' client has, or will have."""

    def guard_pool(pool: _Pool) -> None:
        pool.get_connection = (_guarded_async if is_async else _guarded)(pool.get_connection, pool.release)

    if pool := getattr(client, "connection_pool", None):
        guard_pool(pool)
    elif (nodes := getattr(client, "nodes_manager", None)) and is_async:
        _each_connection(nodes, _guard_connection)
    elif nodes:
        _each_pool(nodes, guard_pool)


def watch_nodes(nodes: _Nodes, around: Around, is_async: bool) -> None:
    """Puts `around` about a plan's use of a connection of baseline's cluster, which it may reach through a node."""

    def watch_connection(connection: Any) -> None:
        connection.send_packed_command = within(around, connection.send_packed_command, is_async)
        connection.read_response = within(around, connection.read_response, is_async)

    def watch_pool(pool: _Pool) -> None:
        get_connection, release = pool.get_connection, pool.release
        lent: dict[object, ExitStack] = {}

        def get(*args: object, **options: object) -> object:
            if current.get() is None:
                return get_connection(*args, **options)
            with ExitStack() as loan:
                loan.enter_context(around())
                connection = get_connection(*args, **options)
                lent[connection] = loan.pop_all()
            return connection

        def give_back(connection: object) -> None:
            loan = lent.pop(connection, None)
            try:
                release(connection)
            finally:
                if loan:
                    loan.close()

        pool.get_connection, pool.release = get, give_back

    if is_async:
        _each_connection(nodes, watch_connection)
    else:
        _each_pool(nodes, watch_pool)


def _admit() -> None:
    if not in_read.get():
        refuse_plans("a Redis node or connection by itself")


def _has_ended() -> bool:
    scope = current.get()
    return scope is not None and not scope.run.time_left()


def _guarded(get_connection: Method, release: Method) -> Method:
    """Also keeps back a command whose plan has ended while it waited for a connection, or for its handshake."""

    def get(*args: object, **options: object) -> object:
        _admit()
        connection = get_connection(*args, **options)
        if _has_ended():
            release(connection)
            raise PlanEnded
        return connection

    return get


def _guarded_async(get_connection: Method, release: Method) -> Method:
    async def get(*args: object, **options: object) -> object:
        _admit()
        connection = await get_connection(*args, **options)
        if _has_ended():
            await release(connection)
            raise PlanEnded
        return connection

    return get


def _guard_connection(connection: Any) -> None:
    """Is for an asyncio cluster, whose nodes have no pools, and connect as they send."""
    send, receive = connection.send_packed_command, connection.read_response
    withheld: Exception | None = None

    async def send_if_wanted(*args: object, **options: object) -> None:
        nonlocal withheld
        withheld = None
        try:
            _admit()
            if not connection.is_connected:
                await connection.connect()
                if _has_ended():
                    raise PlanEnded
        except (PlanEnded, PlanError) as refusal:
            withheld = refusal
        else:
            await send(*args, **options)

    async def receive_if_sent(*args: object, **options: object) -> object:
        if withheld is not None:  # A node never frees a connection whose send has raised.
            raise withheld
        return await receive(*args, **options)

    connection.send_packed_command, connection.read_response = send_if_wanted, receive_if_sent


def _each_pool(nodes: _Nodes, prepare: Callable[[_Pool], None]) -> None:
    create = nodes.create_redis_node

    def prepared(client: object) -> object:
        if pool := getattr(client, "connection_pool", None):
            prepare(pool)
        return client

    nodes.create_redis_node = lambda *args, **options: prepared(create(*args, **options))
    for node in nodes.nodes_cache.values():
        prepared(node.redis_connection)


def _each_connection(nodes: _Nodes, prepare: Callable[[Any], None]) -> None:
    create = nodes.connection_kwargs["connection_class"]

    def prepared(**options: object) -> object:
        prepare(connection := create(**options))
        return connection

    nodes.connection_kwargs["connection_class"] = prepared
    for node in nodes.startup_nodes.values():
        node.connection_class = prepared
