"""redis-py as a store that baseline and plans read, each through its own client. It needs no import of redis-py."""

import functools
import inspect
from collections.abc import Callable
from typing import Any, TypeVar

from . import _redis_pools
from ._plan import current
from ._redis_reads import Method, if_in_a_plan, on_baselines, on_plans, within

__all__ = ["for_plans", "store"]

R = TypeVar("R")
Wrapper = Callable[[Method], Method]

_FOR_PLANS = "_ebb_for_plans"
# The methods that give an object with a connection of its own, and those of the object that use it.
_OWN_CONNECTIONS = {
    "pubsub": ("execute_command", "parse_response", "get_sharded_message"),
    "monitor": ("next_command",),
    "client": ("execute_command",),
}


def store(name: str, connect: Callable[[], R]) -> R:
    """Returns baseline's client of the Redis store with this name. Plans use `for_plans` of it.

    `connect` makes a `Redis` or a `RedisCluster`, for threads or asyncio, and is called once for each. If it gives
    the same pool both times, plans get a new one with the same settings.

    A call on baseline's client is never moved, repeated, delayed or refused. A plan that makes one fails, and rests.
    """
    client = connect()
    own = _redis_pools.apart_from(client, connect())
    is_async = inspect.iscoroutinefunction(getattr(client, "execute_command", None))
    _share_decoders(client, own)
    _prepare_baselines(name, client, is_async)
    _prepare_plans(name, own, is_async)
    _close_together(client, own, is_async)
    vars(client)[_FOR_PLANS] = vars(own)[_FOR_PLANS] = own
    return client


def for_plans(client: R) -> R:
    """Returns the plans' client of a store, on which each command or pipeline is one read. It closes with `client`."""
    own: R | None = getattr(client, _FOR_PLANS, None)
    if own is None:
        raise TypeError(f"ebb: for_plans needs a client from ebb.redis.store, and not this {type(client).__name__}")
    return own


def _prepare_baselines(store: str, client: Any, is_async: bool) -> None:
    around = functools.partial(if_in_a_plan, store)
    _wrap_round_trips(client, functools.partial(on_baselines, store, is_async))
    _wrap_own_connections(client, lambda _, method: within(around, method, is_async))
    _wrap_methods(client, ("client",), lambda make: within(around, make, is_async=False))  # It takes a connection.
    if hasattr(client, "nodes_manager"):  # It hands out its nodes. A plain client's pool may have other users.
        _redis_pools.watch_nodes(client.nodes_manager, around, is_async)
        if is_async:  # It finds its nodes on first use, and closes all its connections if that is cut short.
            client.initialize = within(around, client.initialize, is_async)


def _prepare_plans(store: str, client: Any, is_async: bool) -> None:
    as_read = functools.partial(on_plans, store, is_async)
    _wrap_round_trips(client, as_read)
    _wrap_own_connections(client, _refused_to_plans)
    _redis_pools.guard(client, is_async)
    if is_async and hasattr(client, "nodes_manager"):
        initialize, in_a_read = client.initialize, as_read(client.initialize)  # A read is never cut short.
        client.initialize = lambda *a, **o: (in_a_read if client._initialize and current.get() else initialize)(*a, **o)


def _wrap_methods(owner: object, names: tuple[str, ...], wrap: Wrapper) -> None:
    for name in names:
        if method := getattr(owner, name, None):
            setattr(owner, name, wrap(method))


def _wrap_products(make: Method, names: tuple[str, ...], wrap: Wrapper) -> Method:
    def wrapped(*args: object, **options: object) -> object:
        _wrap_methods(made := make(*args, **options), names, wrap)
        return made

    return wrapped


def _wrap_round_trips(client: object, wrap: Wrapper) -> None:
    """A module sends commands through its client, but makes pipelines by itself."""
    pipelines = functools.partial(_wrap_products, names=("execute", "immediate_execute_command"), wrap=wrap)
    _wrap_methods(client, ("execute_command",), wrap)
    _wrap_methods(client, ("pipeline",), pipelines)
    _wrap_methods(client, ("json", "ts", "ft"), lambda module: _wrap_products(module, ("pipeline",), pipelines))


def _wrap_own_connections(client: object, wrap: Callable[[str, Method], Method]) -> None:
    for name, uses in _OWN_CONNECTIONS.items():
        _wrap_methods(
            client, (name,), functools.partial(_wrap_products, names=uses, wrap=functools.partial(wrap, name))
        )


def _refused_to_plans(name: str, method: Method) -> Method:
    def checked(*args: object, **options: object) -> object:
        _redis_pools.refuse_plans(f"Redis's {name}()")
        return method(*args, **options)

    return checked


def _share_decoders(client: object, own: object) -> None:
    """Gives both clients one table, so that a decoder that is added to either serves both."""
    for table in "response_callbacks", "cluster_response_callbacks":
        if (decoders := getattr(client, table, None)) is None:
            continue
        setattr(own, table, decoders)
        if (nodes := getattr(own, "nodes_manager", None)) and table in nodes.connection_kwargs:
            nodes.connection_kwargs[table] = decoders
            for node in nodes.startup_nodes.values():
                setattr(node, table, decoders)


def _close_together(client: object, own: object, is_async: bool) -> None:
    closer = "aclose" if is_async else "close"
    closes = getattr(client, closer), getattr(own, closer)

    def close() -> None:
        for each in closes:
            each()

    async def aclose(*args: object, **options: object) -> None:
        for each in closes:
            await each(*args, **options)

    vars(client)[closer] = aclose if is_async else close
