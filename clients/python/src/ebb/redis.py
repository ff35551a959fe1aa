"""redis-py as a store that baseline and plans share. It needs no import of redis-py."""

import inspect
from collections.abc import Callable
from typing import Protocol, TypeVar, cast

from . import _redis_pools
from ._plan import current
from ._redis_reads import Method, as_async_read, as_read, is_plans

__all__ = ["store"]

R = TypeVar("R")


def store(name: str, connect: Callable[[], R]) -> R:
    """Returns a Redis client whose commands and pipelines count as reads of the store with this name.

    `connect` makes a `Redis` or a `RedisCluster`, for threads or asyncio. It is called twice, so that plans have
    connections of their own and can never take those that baseline needs. If it gives the same pool both times,
    plans get a new one with the same settings.
    """
    client = connect()
    for_plans = _redis_pools.apart_from(client, connect())
    is_async = inspect.iscoroutinefunction(getattr(client, "execute_command", None))
    counted = as_async_read if is_async else as_read
    _share_decoders(client, for_plans)
    _redis_pools.guard(for_plans, True, is_async)
    if hasattr(client, "nodes_manager"):  # It hands out its nodes. A plain client's pool may have other users.
        _redis_pools.guard(client, False, is_async)
        _use_own_nodes(cast(_Cluster, for_plans), is_async)

    def own(method: str) -> Method:
        in_baseline, in_plan = getattr(client, method), getattr(for_plans, method)
        return lambda *args, **options: (in_plan if is_plans() else in_baseline)(*args, **options)

    def pipelines(new: Method) -> Method:
        def pipeline(*args: object, **options: object) -> object:
            batch = new(*args, **options)
            for method in "execute", "immediate_execute_command":  # A cluster's pipeline may lack the second.
                if send := getattr(batch, method, None):
                    send = send if current.get() else _outside_plans("a pipeline that was made outside it", send)
                    setattr(batch, method, counted(name, send))
            return batch

        return pipeline

    def modules(method: str) -> Method:
        """A module sends commands through its client, but makes pipelines by itself."""
        for_commands, for_pipelines = getattr(client, method), own(method)

        def module(*args: object, **options: object) -> object:
            commands = for_commands(*args, **options)
            commands.pipeline = pipelines(lambda *a, **o: for_pipelines(*args, **options).pipeline(*a, **o))
            return commands

        return module

    methods = {"execute_command": counted(name, own("execute_command")), "pipeline": pipelines(own("pipeline"))}
    methods |= {method: modules(method) for method in ("json", "ts", "ft") if hasattr(client, method)}
    for method in "pubsub", "monitor", "client":
        if hasattr(client, method):
            methods[method] = _outside_plans(f"Redis's {method}()", getattr(client, method))
    vars(client).update(methods)
    _close_together(client, for_plans, is_async)
    return client


def _share_decoders(client: object, for_plans: object) -> None:
    """Modules and users add their decoders only to the client that they hold."""
    for table in "response_callbacks", "cluster_response_callbacks":
        if (decoders := getattr(client, table, None)) is None:
            continue
        setattr(for_plans, table, decoders)
        if (nodes := getattr(for_plans, "nodes_manager", None)) and table in nodes.connection_kwargs:
            nodes.connection_kwargs[table] = decoders
            for node in nodes.startup_nodes.values():
                setattr(node, table, decoders)


class _Cluster(Protocol):
    execute_command: Method
    pipeline: Method
    get_node: Method
    initialize: Method
    _parse_target_nodes: Method


def _use_own_nodes(cluster: _Cluster, is_async: bool) -> None:
    """A plan's command may name baseline's nodes, and each of those carries its own connections."""
    execute, new_pipeline = cluster.execute_command, cluster.pipeline

    def own(target: object) -> object:
        if isinstance(target, list | dict):
            return [own(node) for node in (target.values() if isinstance(target, dict) else target)]
        return (hasattr(target, "name") and cluster.get_node(node_name=target.name)) or target

    def on_own_nodes(command: Method) -> Method:
        def send(*args: object, **options: object) -> object:
            if "target_nodes" in options:
                options["target_nodes"] = own(options["target_nodes"])
            return command(*args, **options)

        return send

    async def once_nodes_are_known(*args: object, **options: object) -> object:
        await cluster.initialize()
        return await execute(*args, **options)

    def pipeline(*args: object, **options: object) -> object:
        batch = new_pipeline(*args, **options)
        batch.execute_command = on_own_nodes(batch.execute_command)
        return batch

    if is_async:  # Its pipeline finds the nodes only when it is sent, and then asks the client about each target.
        parse = cluster._parse_target_nodes
        cluster._parse_target_nodes = lambda targets: own(parse(targets))
        cluster.execute_command = once_nodes_are_known
    else:
        cluster.execute_command, cluster.pipeline = on_own_nodes(execute), pipeline


def _close_together(client: object, for_plans: object, is_async: bool) -> None:
    closer = "aclose" if is_async else "close"
    closes = getattr(client, closer), getattr(for_plans, closer)

    def close() -> None:
        for each in closes:
            each()

    async def aclose(*args: object, **options: object) -> None:
        for each in closes:
            await each(*args, **options)

    vars(client)[closer] = aclose if is_async else close


def _outside_plans(what: str, method: Method) -> Method:
    """Refuses a plan whatever would use baseline's connections."""

    def checked(*args: object, **options: object) -> object:
        _redis_pools.refuse_plans(what)
        return method(*args, **options)

    return checked
