import asyncio
import contextlib
import socket
import subprocess
import tempfile
import time

import pytest
import redis
import redis.asyncio
from conftest import PATIENCE

import ebb
from ebb import _wire


@pytest.fixture(scope="module")
def options():
    with tempfile.TemporaryDirectory() as folder:
        command = ["redis-server", "--port", "0", "--unixsocket", "redis.sock", "--save", ""]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as server:
            next(line for line in server.stdout if b"ready to accept" in line.lower())
            yield {"unix_socket_path": folder + "/redis.sock", "max_connections": 1, "socket_timeout": PATIENCE}
            server.kill()


def play(agent):
    """Baseline blocks its only connection until the plan has made a command and then a pipeline."""
    request = agent.start_plan()
    for _ in range(2):
        _, f = agent.expect(_wire.WORK)
        assert (f.integer(), f.integer(), f.text())[1:] == (_wire.STORE_READ, "features")
        _, f = agent.expect(_wire.WORKED)
        assert f.integer() > 0 and not f.text()
    agent.expect(_wire.RETURN)
    agent.result(request, "enhanced")
    assert agent.expect(_wire.END)[1]._data.endswith(_wire.texts(["features"]))


def test_with_threads(agent, client, meanwhile, options):
    played = meanwhile(play, agent)
    with ebb.redis.store("features", lambda: redis.Redis(**options)) as store:

        def plan():
            return [store.echo("a"), *store.pipeline().echo("b").rpush("go", 1).execute()]

        assert client.do(ebb.Request(), lambda: store.blpop("go"), {"heavy": plan}).value == [b"a", b"b", 1]
    played.result()


def test_with_asyncio(agent, meanwhile, options):
    store = ebb.redis.store("features", lambda: redis.asyncio.Redis(**options))

    async def plan():
        return [await store.echo("a"), *await store.pipeline().echo("b").rpush("go", 1).execute()]

    async def main():
        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            return await client.do(ebb.Request(), lambda: store.blpop("go"), {"heavy": plan})

    played = meanwhile(lambda: (agent.accept(), play(agent)))
    assert asyncio.run(main()).value == [b"a", b"b", 1]
    played.result()


def test_a_subscription_fails_a_plan_that_catches_the_error(agent, client, meanwhile, options):
    with ebb.redis.store("features", lambda: redis.Redis(**options)) as store:

        def plan():
            with contextlib.suppress(ebb.PlanError):
                store.pubsub()

        result = meanwhile(client.do, ebb.Request(), store.pubsub, {"heavy": plan})
        request = agent.start_plan()
        _, f = agent.expect(_wire.RETURN)
        agent.result(request, "failed")
        assert f.integer() == 1 and "pubsub" in f.text() and result.result().value


def test_a_command_whose_plan_ends_in_the_handshake_is_not_sent(agent, client, meanwhile, options):
    def handshake(connection):
        time.sleep(ebb.time_left() or 0)
        connection.on_connect()

    with ebb.redis.store("features", lambda: redis.Redis(**options, redis_connect_func=handshake)) as store:
        meanwhile(client.do, ebb.Request(), str, {"heavy": lambda: store.set("sent", 1)})
        agent.start_plan(cutoff=0.2)
        agent.expect(_wire.RETURN)
        assert store.get("sent") is None


@pytest.fixture(scope="module")
def cluster():
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        port, bus = first.getsockname()[1], second.getsockname()[1]
    command = f"redis-server --bind 127.0.0.1 --port {port} --cluster-enabled yes --cluster-port {bus}".split()
    with tempfile.TemporaryDirectory() as at, subprocess.Popen(command, cwd=at, stdout=subprocess.PIPE) as server:
        try:
            next(line for line in server.stdout if b"ready to accept" in line.lower())
            with redis.Redis("127.0.0.1", port) as node:
                node.execute_command("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
            next(line for line in server.stdout if b"state changed: ok" in line)
            yield {"host": "127.0.0.1", "port": port, "max_connections": 1}
        finally:
            server.kill()


WRITES = {"command": lambda s: s.set("sent", 1), "pipeline": lambda s: s.pipeline().set("sent", 1).execute()}


@pytest.mark.parametrize("write", WRITES)
def test_a_cluster_is_sent_nothing_after_a_plans_end(agent, client, meanwhile, cluster, monkeypatch, write):
    connect = redis.Connection.connect
    with ebb.redis.store("features", lambda: redis.RedisCluster(**cluster)) as store:
        store.delete("sent")
        monkeypatch.setattr(redis.Connection, "connect", lambda c: (time.sleep(ebb.time_left() or 0), connect(c)))
        for cutoff, want in (0.2, None), (PATIENCE, b"1"):  # The second plan needs the first one's connection.
            meanwhile(client.do, ebb.Request(), str, {"heavy": lambda: WRITES[write](store)})
            request = agent.start_plan(cutoff=cutoff)
            agent.expect(_wire.RETURN)
            agent.result(request, "late", patience=PATIENCE)
            monkeypatch.undo()
            assert store.get("sent") == want


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.filterwarnings("ignore:.*argument/s 'lib_:DeprecationWarning")  # redis-py warns of its own defaults.
def test_a_cluster_is_sent_nothing_after_an_asyncio_plans_end(agent, meanwhile, cluster, monkeypatch, write):
    store = ebb.redis.store("features", lambda: redis.asyncio.RedisCluster(**cluster))

    async def reconnect_slowly(_, connection):
        if 0 < (ebb.time_left() or 0) < 1:
            await connection.disconnect()
            await asyncio.sleep(ebb.time_left())

    async def attempt(client, cutoff):
        await store.delete("sent")
        played = meanwhile(lambda: (r := agent.start_plan(cutoff), agent.expect(_wire.RETURN), agent.result(r, "late")))
        await client.do(ebb.Request(), lambda: asyncio.wrap_future(played), {"heavy": lambda: WRITES[write](store)})
        return await store.get("sent")

    async def main():
        async with ebb.aio.Client(agent.address) as client, store:
            await asyncio.to_thread(agent.accept)
            await client.wait_for_agent(PATIENCE)
            return [await attempt(client, cutoff) for cutoff in (PATIENCE, 0.2, PATIENCE)]

    monkeypatch.setattr(redis.asyncio.cluster.ClusterNode, "disconnect_if_needed", reconnect_slowly)
    assert asyncio.run(main()) == [b"1", None, b"1"]
