import asyncio
import contextlib
import functools
import inspect
import operator
import random
import socket
import subprocess
import tempfile
import threading
import time

import pytest
import redis
import redis.asyncio
from conftest import PATIENCE

import ebb
from ebb import _redis_pools, _wire

# redis-py warns of its own defaults.
pytestmark = pytest.mark.filterwarnings("ignore:.*argument/s 'lib_:DeprecationWarning")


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
    end = agent.expect(_wire.END)[1]._data
    assert end[:-8].endswith(_wire.texts(["features"]) + _wire.integer(1) + _wire.length(1)) and any(end[-8:])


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


def test_commands_that_baseline_shares_are_made_after_their_plan_has_ended(agent, meanwhile, options):
    store = ebb.redis.store("features", lambda: redis.asyncio.Redis(**options))

    async def main():
        began, ended, shared = asyncio.Event(), asyncio.Event(), []

        async def fill():
            began.set()
            await ended.wait()
            script = store.register_script("return 'only shared'")
            return [await store.echo("a"), *await store.pipeline().echo("b").execute(), await script()]

        async def plan():
            shared.append(asyncio.create_task(fill()))
            await asyncio.shield(shared[0])

        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            await client.do(ebb.Request(), began.wait, {"heavy": plan})
            ended.set()
            await asyncio.sleep(0)
            return await shared[0]

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001)))
    assert asyncio.run(main()) == [b"a", b"b", b"only shared"]


def test_a_shielded_command_that_baseline_has_not_joined_uses_the_plans_connections(agent, meanwhile, options):
    names = iter(["baseline", "plans"])
    store = ebb.redis.store("features", lambda: redis.asyncio.Redis(client_name=next(names), **options))

    async def main():
        used = asyncio.Future()

        async def plan():
            used.set_result(await asyncio.shield(store.client_getname()))

        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            return (await client.do(ebb.Request(), lambda: used, {"heavy": plan})).value

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001), agent.expect(_wire.WORKED)))
    assert asyncio.run(main()) in ("plans", b"plans")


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


@pytest.fixture(params=["Redis", "RedisCluster", "asyncio.Redis", "asyncio.RedisCluster"])
def connect(request):
    settings = request.getfixturevalue("cluster" if "Cluster" in request.param else "options")
    return functools.partial(operator.attrgetter(request.param)(redis), **settings)


async def got(answer):
    return await answer if inspect.isawaitable(answer) else answer


@pytest.fixture
def compare(agent, meanwhile):
    """Runs `async calls(store)` outside a plan and then in one. Returns both values, and whether the plan was whole."""

    def judge():
        request = agent.start_plan()
        _, f = agent.expect(_wire.RETURN)
        agent.result(request, "late")
        return not f.integer() and not f.text()

    def with_threads(store, calls):
        def call():
            with pytest.raises(StopIteration) as end:
                calls(store).send(None)
            values.append(end.value.value)

        with ebb.Client(agent.address) as client, store:
            agent.accept()
            client.wait_for_agent(PATIENCE)
            call()
            return client.do(ebb.Request(), meanwhile(judge).result, {"heavy": call}).value

    async def with_asyncio(store, calls):
        async def call():
            values.append(await calls(store))

        async with ebb.aio.Client(agent.address) as client, store:
            await asyncio.to_thread(agent.accept)
            await client.wait_for_agent(PATIENCE)
            await call()
            return (await client.do(ebb.Request(), lambda: asyncio.to_thread(judge), {"heavy": call})).value

    def run(connect, calls):
        store = ebb.redis.store("features", connect)
        whole = asyncio.run(with_asyncio(store, calls)) if hasattr(store, "aclose") else with_threads(store, calls)
        return *values, whole

    values = []
    return run


@contextlib.contextmanager
def heard_by_the_server(connect):
    """Gives a list of the commands on keys, which is filled at the end."""
    settings, heard = connect.keywords | {"max_connections": 2}, []
    with redis.Redis(**settings) as watcher, watcher.monitor() as monitor:
        yield heard
        watcher.echo("the end")
        while (command := monitor.next_command()["command"]) != "ECHO the end":
            if "{k}" in command or command in ("MULTI", "EXEC"):
                heard.append(command)


@pytest.mark.parametrize("seed", range(3))
def test_a_plan_sends_and_gets_what_baseline_does(compare, connect, seed):
    piped = [
        ("get", "{k}"),
        ("get", "{k}missing"),
        ("strlen", "{k}"),
        ("hmget", "{k}hash", ["field", "n\u00f6ne"]),
        ("zrange", "{k}ranks", 0, -1, False, True),
    ]
    alone = [("mget", "{k}", "{k}missing"), ("hgetall", "{k}hash"), ("eval", "return {ARGV[1], 7}", 1, "{k}", 0.5)]

    async def calls(store):
        choose, answers = random.Random(seed).choice, []
        store.set_response_callback("STRLEN", lambda length, **_: f"{length} bytes")
        with heard_by_the_server(connect) as heard:
            await got(store.set("{k}", b"\x00\xffvalue"))
            await got(store.hset("{k}hash", "field", 1))
            await got(store.zadd("{k}ranks", {"a": 1.5, "b": -2}))
            for _ in range(40):
                one, first, second = (operator.methodcaller(*choose(each)) for each in (alone + piped, piped, piped))
                batch = second(first(store.pipeline(transaction=choose([True, False]))))
                answers += [await got(one(store)), await got(batch.execute())]
        return heard, answers

    in_baseline, in_plan, whole = compare(connect, calls)
    assert whole and in_plan == in_baseline
    assert len(in_plan[0]) > 120 and "7 bytes" in in_plan[1]


def test_an_error_that_a_pipeline_returns_fails_the_plan(compare, connect):
    async def calls(store):
        batch = store.pipeline(transaction=False).set("text", 1).hgetall("text")
        return [type(answer) for answer in await got(batch.execute(raise_on_error=False))]

    assert compare(connect, calls) == ([bool, redis.ResponseError], [bool, redis.ResponseError], False)


def test_a_plan_loads_a_missing_script(compare, connect):
    async def calls(store):
        await got(store.script_flush())
        return await got(store.register_script("return KEYS[1]")(keys=["a"]))

    assert compare(connect, calls) == (b"a", b"a", True)


@pytest.mark.parametrize("again", ["a", "b"])
def test_a_missing_script_must_run_for_the_same_keys(compare, connect, again):
    async def calls(store):
        script = store.register_script("return KEYS[1]")
        await got(store.script_flush())
        with pytest.raises(redis.exceptions.NoScriptError):
            await got(store.evalsha(script.sha, 1, "a"))
        return await got(store.eval(script.script, 1, again))

    assert compare(connect, calls) == (again.encode(), again.encode(), again == "a")


@pytest.mark.parametrize("module", ["json", "ts", "ft"])
def test_a_modules_pipeline_is_a_read_on_the_plans_connection(compare, options, module):
    async def calls(store):
        batch = getattr(store, module)().pipeline(transaction=False)
        return batch.client_id().execute_command("NO.SUCH").execute(raise_on_error=False)[0]

    in_baseline, in_plan, whole = compare(lambda: redis.Redis(**options), calls)
    assert in_plan != in_baseline and not whole


def test_a_plan_cannot_send_baselines_pipeline(compare, connect):
    batch = functools.cache(lambda store: store.pipeline())

    async def calls(store):
        with contextlib.suppress(ebb.PlanError):
            return await got(batch(store).get("missing").execute())

    assert compare(connect, calls) == ([None], None, False)


@pytest.mark.parametrize("library", [redis, redis.asyncio], ids=["threads", "asyncio"])
@pytest.mark.parametrize("kind", ["ConnectionPool", "BlockingConnectionPool"])
@pytest.mark.parametrize("same", ["pool", "client"])
@pytest.mark.parametrize("protocol", [2, 3])
def test_plans_get_their_own_pool(compare, cluster, library, kind, same, protocol):
    pool = getattr(library, kind)(**cluster, protocol=protocol, client_name="feed", decode_responses=True)
    connect = functools.partial(library.Redis.from_pool, pool)

    async def calls(store):
        return await got(store.client_id()), await got(store.client_getname())

    in_baseline, in_plan, whole = compare(functools.cache(connect) if same == "client" else connect, calls)
    assert whole and in_plan[0] != in_baseline[0] and in_plan[1] == "feed"


@pytest.mark.parametrize("library", [redis, redis.asyncio], ids=["threads", "asyncio"])
def test_a_plan_that_names_baselines_nodes_uses_its_own(compare, cluster, library):
    async def calls(store):
        assert await got(store.mget_nonatomic("x", "y")) == [None, None]
        with redis.Redis(cluster["host"], cluster["port"]) as watcher:
            readers = [int(each["id"]) for each in watcher.client_list() if each["cmd"] == "mget"]
        return readers, await got(store.client_id(target_nodes=store.get_primaries()[0]))

    (_, baselines), (readers, plans), whole = compare(lambda: library.RedisCluster(**cluster), calls)
    assert whole and readers == [plans] != [baselines]


def test_a_plan_cannot_use_a_node_by_itself(compare, cluster):
    async def calls(store):
        with contextlib.suppress(ebb.PlanError):
            return store.get_primaries()[0].redis_connection.echo("a")

    assert compare(lambda: redis.RedisCluster(**cluster), calls) == (b"a", None, False)


@pytest.mark.parametrize("dynamic", [True, False])
def test_both_clients_may_start_from_one_list_of_nodes(compare, cluster, dynamic):
    nodes = [redis.cluster.ClusterNode(cluster["host"], cluster["port"])]

    async def calls(store):
        return store.client_id()

    connect = functools.partial(redis.RedisCluster, startup_nodes=nodes, dynamic_startup_nodes=dynamic)
    in_baseline, in_plan, whole = compare(connect, calls)
    assert whole and in_plan != in_baseline


def test_a_plan_may_enter_an_asyncio_clusters_pipeline(compare, cluster):
    async def calls(store):
        async with store.pipeline() as batch:
            return await batch.get("x").execute()

    assert compare(lambda: redis.asyncio.RedisCluster(**cluster), calls) == ([None], [None], True)


def test_a_cluster_that_finds_its_nodes_with_options_gets_them(compare, cluster):
    heard = []

    class Later(redis.asyncio.RedisCluster):
        async def initialize(self, last_failed_node_name=None):
            heard.append(last_failed_node_name)
            return await super().initialize()

    async def calls(store):
        await store.initialize(last_failed_node_name="gone")
        return await store.get("x")

    assert compare(lambda: Later(**cluster), calls) == (None, None, True)
    assert heard.count("gone") == 2


def test_a_plans_mget_nonatomic_leaves_baselines_client_alone(compare, cluster):
    async def calls(store):
        if ebb.time_left() is None:
            return await store.aclose()  # as after a MOVED
        return await store.mget_nonatomic("x", "y"), store._initialize

    assert compare(lambda: redis.asyncio.RedisCluster(**cluster), calls) == (None, ([None, None], True), True)


@pytest.mark.parametrize("library", [redis, redis.asyncio], ids=["threads", "asyncio"])
@pytest.mark.parametrize("use", [lambda s: s.get_message(), lambda s: s.subscribe("more")])
def test_an_open_subscription_fails_a_plan_that_uses_it(compare, options, library, use):
    opened = []

    async def calls(store):
        if not opened:
            opened.append(store.pubsub())
            return await got(opened[0].subscribe("news"))
        with contextlib.suppress(ebb.PlanError):
            await got(use(opened[0]))
            return "used"

    assert compare(lambda: library.Redis(**options), calls)[1:] == (None, False)


@pytest.mark.parametrize(("shielded", "pool"), [(True, "plans"), (False, "baseline")])
def test_only_a_batcher_that_outlives_its_plan_moves_to_baselines_pool(
    agent, meanwhile, options, monkeypatch, shielded, pool
):
    monkeypatch.setattr(ebb._read, "_LONG_LIVED", -2 * PATIENCE)
    names = iter(["baseline", "plans"])
    store = ebb.redis.store("features", lambda: redis.asyncio.Redis(client_name=next(names), **options))

    async def main():
        began, ended, used, tasks = asyncio.Event(), asyncio.Event(), asyncio.Future(), []

        async def read_on():
            began.set()
            await ended.wait()
            used.set_result([await store.client_getname() for _ in range(3)])

        async def plan():
            tasks.append(asyncio.create_task(read_on()))
            if shielded:
                await asyncio.shield(tasks[0])

        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            await client.do(ebb.Request(), began.wait, {"heavy": plan})
            ended.set()
            return await used, client._keeper()._session.rations["heavy"]._left

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001)))
    used, ration = asyncio.run(main())
    assert set(used) in ({pool}, {pool.encode()}) and ration == 4, "it costs the plan's ration once"


@pytest.fixture(scope="module")
def troubled():
    """Gives the options of clients whose servers fail, each in its own way."""

    def drop(listener, at):
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as conn:
                    while (asked := conn.recv(4096)) and at not in asked:
                        conn.sendall(b"+OK\r\n" * asked.count(b"CLIENT"))

    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        for name, at in ("proxy", b""), ("lossy", b"fill"):
            listener = stack.enter_context(socket.create_server(f"{folder}/{name}", family=socket.AF_UNIX))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=drop, args=(listener, at), daemon=True).start()
        command = ["redis-server", "--port", "0", "--unixsocket", "replica", "--replicaof", "127.0.0.1", "0"]
        command += ["--replica-serve-stale-data", "no"]
        server = stack.enter_context(subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE))
        stack.callback(server.kill)
        next(line for line in server.stdout if b"ready to accept" in line.lower())
        yield lambda name: {"unix_socket_path": f"{folder}/{name}", "retry": None, "protocol": 2}


FILLS = {
    "read": (lambda s: s.get("fill"), b"1", b"1"),
    "reads": (lambda s: s.pipeline(transaction=False).get("fill").strlen("fill").execute(), [b"1", 1], b"1"),
    "write": (lambda s: s.incr("fill"), 2, b"2"),
    "transaction": (lambda s: s.pipeline().get("fill").incr("fill").execute(), [b"1", 2], b"2"),
}


@pytest.fixture
def share(agent, options, troubled):
    """Runs `fill(store)` in a plan whose server is in trouble. Returns the task's value or error, and the plan's."""

    def judge():
        request = agent.start_plan()
        _, f = agent.expect(_wire.RETURN)
        agent.result(request, "failed")
        return (f.integer(), f.text())[1]

    async def main(library, trouble, fill, wait=asyncio.shield):
        servers, tasks = iter([options, troubled(trouble) if isinstance(trouble, str) else trouble]), []
        store = ebb.redis.store("features", lambda: library.Redis(**next(servers)))

        async def plan():
            tasks.append(asyncio.create_task(asyncio.to_thread(fill, store) if library is redis else work()))
            await wait(tasks[0])

        async def work():
            return await fill(store)

        await got(store.set("fill", 1))
        async with ebb.aio.Client(agent.address) as client:
            await asyncio.to_thread(agent.accept)
            await client.wait_for_agent(PATIENCE)
            result = await client.do(ebb.Request(), lambda: asyncio.to_thread(judge), {"heavy": plan})
            (value,) = await asyncio.gather(*tasks, return_exceptions=True)
        kept = await got(store.get("fill"))
        await got(store.close() if library is redis else store.aclose())
        return value, kept, result.value

    return lambda *args, **options: asyncio.run(main(*args, **options))


@pytest.mark.parametrize("library", [redis, redis.asyncio], ids=["threads", "asyncio"])
@pytest.mark.parametrize("trouble", ["dead", "proxy", "replica", "lossy"])
@pytest.mark.parametrize("fill", FILLS)
def test_shared_work_that_the_plans_client_fails_goes_to_baselines_unless_it_may_have_written(
    share, library, trouble, fill
):
    work, want, want_kept = FILLS[fill]
    value, kept, failure = share(library, trouble, work)
    assert failure
    if trouble == "lossy" and want_kept != b"1":
        assert isinstance(value, redis.ConnectionError) and kept == b"1"
    else:
        assert (value, kept) == (want, want_kept)


@pytest.mark.parametrize("library", [redis, redis.asyncio], ids=["threads", "asyncio"])
def test_a_plans_own_read_never_goes_to_baselines_client(share, library):
    value, _, failure = share(library, "dead", FILLS["read"][0], wait=lambda task: task)
    assert failure and isinstance(value, redis.ConnectionError)


def test_shared_reads_that_baseline_has_not_joined_take_one_of_its_connections_at_a_time(share):
    value, _, failure = share(redis.asyncio, "dead", lambda s: asyncio.gather(*(s.get("fill") for _ in range(8))))
    assert failure and value == [b"1"] * 8


def test_a_baseline_that_joins_a_read_gets_its_answer_though_the_plans_server_dies(agent, meanwhile, options):
    async def main(path):
        asked, shared = asyncio.Future(), []
        servers = iter([options, {"unix_socket_path": path, "retry": None}])
        store = ebb.redis.store("features", lambda: redis.asyncio.Redis(**next(servers)))

        async def plan():
            shared.append(asyncio.create_task(store.echo("a")))
            await asyncio.shield(shared[0])

        async def baseline():
            asyncio.get_running_loop().call_soon((await asked).close)
            return await shared[0]

        server = await asyncio.start_unix_server(lambda _, writer: asked.set_result(writer), path)
        async with server, ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            return (await client.do(ebb.Request(), baseline, {"heavy": plan})).value

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001), agent.expect(_wire.WORKED)))
    with tempfile.TemporaryDirectory() as folder:
        assert asyncio.run(main(folder + "/dying")) == b"a"


def test_a_scan_that_baseline_has_not_joined_takes_none_of_its_connections(share):
    assert isinstance(share(redis.asyncio, "dead", lambda s: s.sscan("members"))[0], redis.ConnectionError)


@pytest.mark.parametrize("page", [lambda s: s.sscan("members", 7), lambda s: s.pipeline().scan(7).execute()])
def test_a_cursor_of_the_plans_server_is_not_sent_to_baselines(share, page):
    assert isinstance(share(redis.asyncio, "dead", page)[0], redis.ConnectionError)


@pytest.mark.parametrize("one_server", [False, True])
def test_a_baseline_that_joins_a_scan_gets_all_of_it(agent, meanwhile, options, cluster, one_server):
    members = {b"m%d" % n for n in range(1000)}
    for server in options, cluster:
        with redis.Redis(**server) as each:
            each.sadd("members", *members)
    clients = [redis.asyncio.Redis(**options), for_plans := redis.asyncio.Redis(**options if one_server else cluster)]
    store = ebb.redis.store("features", iter(clients).__next__)

    async def main():
        half, joined, shared, found = asyncio.Event(), asyncio.Event(), [], []

        async def scan():
            async for member in store.sscan_iter("members", count=100):
                found.append(member)
                if len(found) == len(members) // 2:
                    half.set()
                    await joined.wait()

        async def plan():
            shared.append(asyncio.create_task(scan()))
            await asyncio.shield(shared[0])

        async def baseline():
            await half.wait()
            if one_server:  # The plans' pool is then full.
                await for_plans.connection_pool.get_connection()
            joined.set()
            await shared[0]

        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            await client.do(ebb.Request(), baseline, {"heavy": plan})
        return found

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001), agent.expect(_wire.RETURN)))
    assert set(asyncio.run(main())) == members


@pytest.mark.parametrize("registered", [False, True])
def test_shared_work_runs_a_script_that_only_baselines_server_has(share, options, cluster, registered):
    text = f"return 'registered: {registered}'"
    with redis.Redis(**options) as primary:
        sha = primary.script_load(text)
    fill = (lambda s: s.register_script(text)()) if registered else lambda s: s.evalsha(sha, 0)
    assert share(redis.asyncio, cluster, fill)[0] == f"registered: {registered}".encode()
    with redis.Redis(**cluster) as for_plans:
        assert for_plans.script_exists(sha) == [registered]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/bug-dead-replica-fails-pythons-shared-read.md"
)
def test_a_shared_pipeline_that_watches_keys_is_answered_though_the_plans_server_is_dead(share):
    assert share(redis, "dead", lambda s: s.transaction(lambda batch: batch.get("fill"), "fill"))[0] == []


def senders_of_a_joined_scan(agent, meanwhile, clients, first_page):
    """A plan gets the first page, and the second once baseline waits. Returns the clients that sent the second."""
    senders = []

    def spy(name, send):
        async def execute_command(*args, **options):
            if args[0] == "SSCAN" and args[2]:
                senders.append(name)
            return await send(*args, **options)

        return execute_command

    for name, each in zip(("baseline", "plans"), clients, strict=True):
        each.execute_command = spy(name, each.execute_command)
    store = ebb.redis.store("features", iter(clients).__next__)

    async def main():
        began, joined, shared = asyncio.Event(), asyncio.Event(), []

        async def scan():
            try:
                cursor, _ = await first_page(store)
            finally:
                began.set()
            await joined.wait()
            await store.sscan("pages", cursor)

        async def plan():
            shared.append(asyncio.create_task(scan()))
            await asyncio.shield(shared[0])

        async def baseline():
            await began.wait()
            joined.set()
            await shared[0]

        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            await client.do(ebb.Request(), baseline, {"heavy": plan})

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001), agent.expect(_wire.RETURN)))
    asyncio.run(main())
    return senders


@pytest.fixture
def pages(options, cluster):
    for server in options, cluster:
        with redis.Redis(**server) as each:
            each.sadd("pages", *(f"m{n}" for n in range(1000)))


@pytest.mark.usefixtures("pages")
@pytest.mark.parametrize(
    ("settings", "sender"),
    [
        ({}, "baseline"),
        ({"load_balancing_strategy": redis.cluster.LoadBalancingStrategy.ROUND_ROBIN_REPLICAS}, "plans"),
    ],
)
def test_a_scan_stays_with_a_clusters_client_that_reads_from_replicas(agent, meanwhile, cluster, settings, sender):
    clients = [redis.asyncio.RedisCluster(**cluster), redis.asyncio.RedisCluster(**cluster, **settings)]
    assert senders_of_a_joined_scan(agent, meanwhile, clients, lambda s: s.sscan("pages")) == [sender]


def test_clients_that_start_from_other_nodes_may_have_other_clusters():
    first, same, other = (_redis_pools.server_of(redis.asyncio.RedisCluster("127.0.0.1", port)) for port in (1, 1, 2))
    assert first == same != other


@pytest.mark.usefixtures("pages")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-pipelined-first-page-splits-scan.md")
def test_a_scan_stays_on_the_server_that_gave_its_first_page_in_a_pipeline(agent, meanwhile, options, cluster):
    async def first_page(store):
        return (await store.pipeline().sscan("pages").execute())[0]

    clients = [redis.asyncio.Redis(**options), redis.asyncio.Redis(**cluster)]
    assert senders_of_a_joined_scan(agent, meanwhile, clients, first_page) == ["plans"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-shared-scans-first-page-keeps-error.md")
def test_a_shared_scan_of_one_server_is_answered_though_the_plans_pool_is_full(share, options):
    pool = redis.asyncio.Redis(**options).connection_pool
    pool.get_available_connection()
    assert share(redis.asyncio, {"connection_pool": pool}, lambda s: s.sscan("missing"))[0] == (0, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-shared-scans-first-page-keeps-error.md")
def test_a_shared_scans_first_page_is_answered_though_the_plans_server_is_dead(share):
    assert share(redis.asyncio, "dead", lambda s: s.sscan("missing"))[0] == (0, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-registered-sha-keeps-noscript.md")
def test_shared_work_runs_a_registered_script_by_its_hash_though_the_plans_server_lacks_it(share, options, cluster):
    text, kept = "return 'by its hash'", []
    with redis.Redis(**options) as primary:
        primary.script_load(text)

    def fill(store):
        kept.append(store.register_script(text))
        return store.evalsha_ro(kept[0].sha, 0)

    assert share(redis.asyncio, cluster, fill)[0] == b"by its hash"
