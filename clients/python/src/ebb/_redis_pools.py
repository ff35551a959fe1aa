"""Keeps plans on connections of their own, which they use only inside a read and while they are wanted."""

import copy
import inspect
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from typing import Any, Protocol, TypeVar

from ._plan import current
from ._redis_again import Contact
from ._redis_reads import Method, in_read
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
        with suppress(PlanError) if scope.may_serve_baseline() else nullcontext(), scope.step():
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


def server_of(client: object) -> tuple[object, ...]:
    """Is equal for two clients whose connections go to the same places."""
    if nodes := getattr(client, "nodes_manager", None):
        reads = [getattr(client, name, None) for name in ("read_from_replicas", "load_balancing_strategy")]
        return frozenset(nodes.startup_nodes), *reads
    pool = getattr(client, "connection_pool", None)
    address = [getattr(pool, "connection_kwargs", {}).get(name) for name in ("host", "port", "path", "db")]
    return *address, getattr(pool, "service_name", None), getattr(pool, "is_master", None)


def _pool_like(pool: _Pool) -> _Pool:
    """Each kind of pool keeps its arguments as attributes of the same names."""
    names = {name for kind in type(pool).__mro__[:-1] for name in inspect.signature(kind).parameters}
    names |= {"is_master", "check_connection"}  # A sentinel's pool takes these from among its connections' arguments.
    options = pool.connection_kwargs | {name: value for name, value in vars(pool).items() if name in names}
    for of_the_old_pool in "connection_kwargs", "maint_notifications_pool_handler":
        options.pop(of_the_old_pool, None)
    return type(pool)(**options)


def guard(client: object, for_plans: bool, is_async: bool) -> None:
    """Guards every connection that the client has, or will have."""

    def admit() -> None:
        if not (for_plans and in_read.get()):
            refuse_plans("a Redis node or connection by itself")

    def guard_pool(pool: _Pool) -> None:
        pool.get_connection = (_guarded_async if is_async else _guarded)(admit, pool.get_connection, pool.release)

    if pool := getattr(client, "connection_pool", None):
        guard_pool(pool)
    elif (nodes := getattr(client, "nodes_manager", None)) and is_async:
        _guard_async_cluster(admit, nodes)
    elif nodes:
        _guard_cluster(guard_pool, nodes)


def _has_ended() -> bool:
    scope = current.get()
    return scope is not None and not scope.run.time_left() and not scope.may_serve_baseline()


@contextmanager
def _noting_contact() -> Iterator[None]:
    contact = in_read.get() or Contact()
    try:
        yield
    except Exception:
        contact.had_none_to_give = True
        raise
    contact.gave_a_connection = True


def _guarded(admit: Callable[[], None], get_connection: Method, release: Method) -> Method:
    """Also keeps back a command whose plan has ended while it waited for a connection, or for its handshake."""

    def get(*args: object, **options: object) -> object:
        admit()
        with _noting_contact():
            connection = get_connection(*args, **options)
        if _has_ended():
            release(connection)
            raise PlanEnded
        return connection

    return get


def _guarded_async(admit: Callable[[], None], get_connection: Method, release: Method) -> Method:
    async def get(*args: object, **options: object) -> object:
        admit()
        with _noting_contact():
            connection = await get_connection(*args, **options)
        if _has_ended():
            await release(connection)
            raise PlanEnded
        return connection

    return get


def _guard_cluster(guard_pool: Callable[[_Pool], None], nodes: _Nodes) -> None:
    create = nodes.create_redis_node

    def guarded(client: object) -> object:
        if pool := getattr(client, "connection_pool", None):
            guard_pool(pool)
        return client

    nodes.create_redis_node = lambda *args, **options: guarded(create(*args, **options))
    for node in nodes.nodes_cache.values():
        guarded(node.redis_connection)


def _guard_async_cluster(admit: Callable[[], None], nodes: _Nodes) -> None:
    """Guards each connection, since these nodes have no pools, and connect as they send."""
    create = nodes.connection_kwargs["connection_class"]

    def guarded(**options: object) -> object:
        connection = create(**options)
        send, receive = connection.send_packed_command, connection.read_response
        withheld: Exception | None = None

        async def send_if_wanted(*args: object, **options: object) -> None:
            nonlocal withheld
            withheld = None
            try:
                admit()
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
        return connection

    nodes.connection_kwargs["connection_class"] = guarded
    for node in nodes.startup_nodes.values():
        node.connection_class = guarded
