"""redis-py as a store that baseline and plans share. It needs no import of redis-py."""

import functools
import inspect
from collections.abc import Callable
from typing import Any, Protocol, TypeVar, cast

from . import _redis_pools
from ._plan import current
from ._redis_again import Again, is_scan
from ._redis_reads import Method, as_async_read, as_read, in_read, noting_scripts
from ._redis_scans import Scans

__all__ = ["store"]

R = TypeVar("R")

# The methods that give an object with a connection of baseline's, and those of the object that use it.
_OWN_CONNECTIONS = {
    "pubsub": ("execute_command", "parse_response", "get_sharded_message"),
    "monitor": ("next_command",),
    "client": ("execute_command",),
}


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
        return lambda *args, **options: (in_baseline if current.get() is None else in_plan)(*args, **options)

    def pipelines(new: Method) -> Method:
        def pipeline(*args: object, **options: object) -> object:
            batch = new(*args, **options)
            again = functools.partial(_pipeline_again, client, batch, lambda: new(*args, **options))
            for method, fallback in ("execute", again), ("immediate_execute_command", None):
                if send := getattr(batch, method, None):  # A cluster's pipeline may lack the second.
                    send = send if current.get() else _outside_plans("a pipeline that was made outside it", send)
                    setattr(batch, method, counted(name, send, fallback))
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

    for each in client, for_plans:
        vars(each)["pipeline"] = pipelines(each.pipeline)  # type: ignore[attr-defined]
    again = functools.partial(_command_again, cast(_Cluster, client).execute_command)
    methods = {"execute_command": counted(name, own("execute_command"), again), "pipeline": own("pipeline")}
    if _redis_pools.server_of(client) != _redis_pools.server_of(for_plans):
        senders = cast(_Cluster, client).execute_command, cast(_Cluster, for_plans).execute_command
        scans = Scans(*senders, functools.partial(counted, name), is_async)
        methods["execute_command"] = scans.beside(methods["execute_command"])
    if is_async and hasattr(client, "nodes_manager"):
        _count_discovery(name, cast(_Cluster, client), cast(_Cluster, for_plans))
        methods["_execute_pipeline_by_slot"] = own("_execute_pipeline_by_slot")  # as for mget_nonatomic
    methods |= {method: modules(method) for method in ("json", "ts", "ft") if hasattr(client, method)}
    methods |= {m: _for_baseline_alone(m, getattr(client, m)) for m in _OWN_CONNECTIONS if hasattr(client, m)}
    if register_script := getattr(client, "register_script", None):
        methods["register_script"] = noting_scripts(register_script)
    vars(client).update(methods)
    _close_together(client, for_plans, is_async)
    return client


def _command_again(in_baseline: Method, /, *args: object, **options: object) -> Again | None:
    if current.get() is None or (args and is_scan(args[0])):  # Baseline's client sends it, or it may have a cursor.
        return None
    return Again(args[:1], lambda: in_baseline(*args, **options))


def _pipeline_again(client: Any, batch: Any, new: Method, /, *args: object, **options: object) -> Again | None:
    """A pipeline forgets its commands as it fails. One that watches keys is bound to its connection."""
    if hasattr(client, "nodes_manager") or batch.watching or batch.connection_pool is client.connection_pool:
        return None
    commands, scripts, is_transaction = list(batch.command_stack), set(batch.scripts), batch.explicit_transaction

    def send() -> object:
        twin = new()
        twin.connection_pool = client.connection_pool
        twin.command_stack, twin.scripts, twin.explicit_transaction = commands, scripts, is_transaction
        return twin.execute(*args, **options)

    names = [words[0] for words, _ in commands]
    return None if any(map(is_scan, names)) else Again(names, send)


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
    _initialize: bool  # whether it has yet to find its nodes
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


def _count_discovery(store: str, client: _Cluster, for_plans: _Cluster) -> None:
    """An asyncio client finds its nodes on first use, and closes all its connections if that is cut short.

    So a plan does it only for the plans' client, and inside a read, which is never cancelled.
    """
    in_baseline, in_plan = client.initialize, for_plans.initialize
    as_a_read = as_async_read(store, in_plan)

    async def initialize_plans(*args: object, **options: object) -> object:
        is_a_read = for_plans._initialize and current.get() and not in_read.get()
        return await (as_a_read if is_a_read else in_plan)(*args, **options)

    async def initialize(*args: object, **options: object) -> object:
        await (initialize_plans if current.get() else in_baseline)(*args, **options)
        return client

    client.initialize, for_plans.initialize = initialize, initialize_plans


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


def _for_baseline_alone(name: str, make: Method) -> Method:
    """Also refuses a plan an object that baseline has made, such as an open subscription."""
    what = f"Redis's {name}()"

    def guarded(*args: object, **options: object) -> object:
        made = make(*args, **options)
        for method in _OWN_CONNECTIONS[name]:
            if hasattr(made, method):
                setattr(made, method, _outside_plans(what, getattr(made, method)))
        return made

    return _outside_plans(what, guarded)
