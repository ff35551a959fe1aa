import asyncio
import contextlib
import contextvars
import functools
import inspect
import operator
import random
import socket
import subprocess
import tempfile
import threading

import pytest
import redis
import redis.asyncio
from conftest import PATIENCE
from test_outcomes import until

import ebb
from ebb import _wire
from ebb.redis import for_plans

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
            own = for_plans(store)
            return [own.echo("a"), *own.pipeline().echo("b").rpush("go", 1).execute()]

        assert client.do(ebb.Request(), lambda: store.blpop("go"), {"heavy": plan}).value == [b"a", b"b", 1]
    played.result()


def test_with_asyncio(agent, meanwhile, options):
    store = ebb.redis.store("features", lambda: redis.asyncio.Redis(**options))

    async def plan():
        own = for_plans(store)
        return [await own.echo("a"), *await own.pipeline().echo("b").rpush("go", 1).execute()]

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


def test_a_shielded_command_on_the_plans_client_uses_the_plans_connections(agent, meanwhile, options):
    names = iter(["baseline", "plans"])
    store = ebb.redis.store("features", lambda: redis.asyncio.Redis(client_name=next(names), **options))

    async def main():
        used = asyncio.Future()

        async def plan():
            used.set_result(await asyncio.shield(for_plans(store).client_getname()))

        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            return (await client.do(ebb.Request(), lambda: used, {"heavy": plan})).value

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001), agent.expect(_wire.WORKED)))
    assert asyncio.run(main()) in ("plans", b"plans")


def test_a_subscription_fails_a_plan_that_catches_the_error(agent, client, meanwhile, options):
    with ebb.redis.store("features", lambda: redis.Redis(**options)) as store:

        def plan():
            with contextlib.suppress(ebb.PlanError):
                for_plans(store).pubsub().subscribe("news")

        result = meanwhile(client.do, ebb.Request(), store.pubsub, {"heavy": plan})
        request = agent.start_plan()
        _, f = agent.expect(_wire.RETURN)
        agent.result(request, "failed")
        assert f.integer() == 1 and "pubsub" in f.text() and result.result().value


def end_the_plan():
    """Does what the cutoff would, if a plan is running."""
    if scope := ebb._plan.current.get():
        scope.run.cancel()


def test_a_command_whose_plan_ends_in_the_handshake_is_not_sent(agent, client, meanwhile, options):
    def handshake(connection):
        end_the_plan()
        connection.on_connect()

    with ebb.redis.store("features", lambda: redis.Redis(**options, redis_connect_func=handshake)) as store:
        meanwhile(client.do, ebb.Request(), str, {"heavy": lambda: for_plans(store).set("sent", 1)})
        agent.start_plan()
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
        monkeypatch.setattr(redis.Connection, "connect", lambda c: (end_the_plan(), connect(c)))
        for want in None, b"1":  # The second plan needs the first one's connection.
            meanwhile(client.do, ebb.Request(), str, {"heavy": lambda: WRITES[write](for_plans(store))})
            request = agent.start_plan()
            agent.expect(_wire.RETURN)
            agent.result(request, "late", patience=PATIENCE)
            monkeypatch.undo()
            assert store.get("sent") == want


@pytest.mark.parametrize("write", WRITES)
def test_a_cluster_is_sent_nothing_after_an_asyncio_plans_end(agent, meanwhile, cluster, monkeypatch, write):
    store, ending = ebb.redis.store("features", lambda: redis.asyncio.RedisCluster(**cluster)), []

    async def reconnect_slowly(_, connection):
        if ebb.time_left() and ending[-1]:
            await connection.disconnect()
            end_the_plan()

    async def attempt(client, ends):
        ending.append(ends)
        await store.delete("sent")
        played = meanwhile(lambda: (r := agent.start_plan(), agent.expect(_wire.RETURN), agent.result(r, "late")))
        plans = {"heavy": lambda: WRITES[write](for_plans(store))}
        await client.do(ebb.Request(), lambda: asyncio.wrap_future(played), plans)
        return await store.get("sent")

    async def main():
        async with ebb.aio.Client(agent.address) as client, store:
            await asyncio.to_thread(agent.accept)
            await client.wait_for_agent(PATIENCE)
            return [await attempt(client, ends) for ends in (False, True, False)]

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
    """Runs `async calls(store)` outside a plan and then in one, each on its client.

    Returns both values, and whether the plan was whole.
    """

    def judge():
        request = agent.start_plan()
        _, f = agent.expect(_wire.RETURN)
        agent.result(request, "late")
        return not f.integer() and not f.text()

    def with_threads(store, calls):
        def call():
            with pytest.raises(StopIteration) as end:
                calls(for_plans(store) if ebb.time_left() else store).send(None)
            values.append(end.value.value)

        with ebb.Client(agent.address) as client, store:
            agent.accept()
            client.wait_for_agent(PATIENCE)
            call()
            return client.do(ebb.Request(), meanwhile(judge).result, {"heavy": call}).value

    async def with_asyncio(store, calls):
        async def call():
            values.append(await calls(for_plans(store) if ebb.time_left() else store))

        async with ebb.aio.Client(agent.address) as client, store:
            await asyncio.to_thread(agent.accept)
            await client.wait_for_agent(PATIENCE)
            await call()
            return (await client.do(ebb.Request(), lambda: asyncio.to_thread(judge), {"heavy": call})).value

    def run(connect, calls):
        store = run.store = ebb.redis.store("features", connect)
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


@pytest.mark.parametrize("missing", [True, False])
def test_a_plan_that_lacks_its_script_loads_it_for_the_next(compare, connect, missing):
    async def calls(store):
        if missing or not ebb.time_left():
            await got(store.script_flush())
        return await got(store.register_script("return KEYS[1]")(keys=["a"]))

    assert compare(connect, calls) == (b"a", b"a", not missing)


def test_a_missing_script_fails_a_plan_that_runs_it_for_other_keys(compare, connect):
    async def calls(store):
        script = store.register_script("return KEYS[1]")
        await got(store.script_flush())
        with pytest.raises(redis.exceptions.NoScriptError):
            await got(store.evalsha(script.sha, 1, "a"))
        return await got(store.eval(script.script, 1, "b"))

    assert compare(connect, calls) == (b"b", b"b", False)


@pytest.mark.parametrize("module", ["json", "ts", "ft"])
def test_a_modules_pipeline_is_a_read_on_the_plans_connection(compare, options, module):
    async def calls(store):
        batch = getattr(store, module)().pipeline(transaction=False)
        return batch.client_id().execute_command("NO.SUCH").execute(raise_on_error=False)[0]

    in_baseline, in_plan, whole = compare(lambda: redis.Redis(**options), calls)
    assert in_plan != in_baseline and not whole


ON_BASELINES = {
    "a command": lambda store, _: store.get("missing"),
    "a pipeline": lambda store, _: store.pipeline().get("missing").execute(),
    "baseline's pipeline": lambda _, batch: batch.get("missing").execute(),
}


@pytest.mark.parametrize("use", ON_BASELINES)
def test_a_call_on_baselines_client_is_made_and_fails_the_plan(compare, connect, use):
    batch = functools.cache(lambda: compare.store.pipeline())

    async def calls(_):
        return await got(ON_BASELINES[use](compare.store, batch()))

    in_baseline, in_plan, whole = compare(connect, calls)
    assert in_plan == in_baseline and not whole


def test_the_plans_client_refuses_a_call_that_has_lost_its_plan(options):
    with ebb.redis.store("features", lambda: redis.Redis(**options)) as store:
        assert for_plans(store).ping()
        with pytest.raises(ebb.PlanError, match="lacks the plan's context"):
            for_plans(store).get("k")
    with pytest.raises(TypeError, match="needs a client from ebb"):
        for_plans(redis.Redis(**options))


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
def test_a_plan_that_names_nodes_uses_its_own(compare, cluster, library):
    async def calls(store):
        assert await got(store.mget_nonatomic("x", "y")) == [None, None]
        with redis.Redis(cluster["host"], cluster["port"]) as watcher:
            readers = [int(each["id"]) for each in watcher.client_list() if each["cmd"] == "mget"]
        return readers, await got(store.client_id(target_nodes=store.get_primaries()[0]))

    (_, baselines), (readers, plans), whole = compare(lambda: library.RedisCluster(**cluster), calls)
    assert whole and readers == [plans] != [baselines]


@pytest.mark.parametrize("library", [redis, redis.asyncio], ids=["threads", "asyncio"])
def test_a_plan_that_names_a_node_of_baselines_fails(compare, cluster, library):
    async def calls(store):
        return await got(store.echo("a", target_nodes=compare.store.get_primaries()[0]))

    assert compare(lambda: library.RedisCluster(**cluster), calls) == (b"a", b"a", False)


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
        return await store.mget_nonatomic("x", "y"), compare.store._initialize

    assert compare(lambda: redis.asyncio.RedisCluster(**cluster), calls) == (None, ([None, None], True), True)


@pytest.mark.parametrize("library", [redis, redis.asyncio], ids=["threads", "asyncio"])
@pytest.mark.parametrize("use", [lambda s: s.get_message(), lambda s: s.subscribe("more")])
def test_an_open_subscription_fails_a_plan_that_uses_it(compare, options, library, use):
    opened = []

    async def calls(store):
        if not opened:
            opened.append(store.pubsub())
            return await got(opened[0].subscribe("news"))
        await got(use(opened[0]))
        return "used"

    assert compare(lambda: library.Redis(**options), calls)[1:] == ("used", False)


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


async def fetch_all(store):
    """Mixes pages in pipelines with others. A cursor is good only on the server that gave it."""
    cursor, found = (await got(store.pipeline().sscan("members").execute()))[0]
    while cursor:
        cursor, page = await got(store.sscan("members", cursor))
        found += page
    return len(set(found))


async def run_by_hash(store):
    script = store.register_script("return 'by its hash'")
    return await got(store.evalsha_ro(script.sha, 0))


async def watch(store):
    batch = store.pipeline()
    await got(batch.watch("fill"))
    return await got(batch.get("fill")), await got(batch.execute())


# Each has its answer, and what the key then holds.
FILLS = {
    "read": (lambda s: s.get("fill"), b"1", b"1"),
    "reads": (lambda s: s.pipeline(transaction=False).get("fill").strlen("fill").execute(), [b"1", 1], b"1"),
    "write": (lambda s: s.incr("fill"), 2, b"2"),
    "transaction": (lambda s: s.pipeline().get("fill").incr("fill").execute(), [b"1", 2], b"2"),
    "watched keys": (watch, (b"1", []), b"1"),
    "scan": (fetch_all, 1000, b"1"),
    "script's hash": (run_by_hash, b"by its hash", b"1"),
}


@pytest.fixture
def share(agent, options, troubled, cluster):
    """Runs `fill(store)` in a plan whose server is in trouble. Returns the task's value or error, and the plan's."""
    with redis.Redis(**options) as primary:
        primary.set("fill", 1)
        primary.sadd("members", *(f"m{n}" for n in range(1000)))
        primary.script_load("return 'by its hash'")

    def judge():
        request = agent.start_plan()
        _, f = agent.expect(_wire.RETURN)
        agent.result(request, "failed")
        return (f.integer(), f.text())[1]

    def settings(library, trouble):
        if trouble == "full":
            pool = library.Redis(**options).connection_pool
            pool.make_connection() if library is redis else pool.get_available_connection()
            return {"connection_pool": pool}
        return cluster if trouble == "another" else troubled(trouble)

    async def main(library, trouble, fill, wait=asyncio.shield):
        servers, tasks = iter([options, settings(library, trouble)]), []
        store = ebb.redis.store("features", lambda: library.Redis(**next(servers)))

        async def plan():
            tasks.append(asyncio.create_task(asyncio.to_thread(work_on_a_thread) if library is redis else work()))
            await wait(tasks[0])

        async def work():
            return await got(fill(store))

        def work_on_a_thread():
            try:
                work().send(None)
            except StopIteration as end:
                return end.value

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
@pytest.mark.parametrize("trouble", ["dead", "proxy", "replica", "lossy", "full", "another"])
@pytest.mark.parametrize("fill", FILLS)
def test_shared_work_is_answered_and_run_once_whatever_ails_the_plans_server(share, library, trouble, fill):
    work, want, want_kept = FILLS[fill]
    value, kept, failure = share(library, trouble, work)
    assert (value, kept) == (want, want_kept) and "ebb.redis.for_plans" in failure


@pytest.mark.parametrize("library", [redis, redis.asyncio], ids=["threads", "asyncio"])
@pytest.mark.parametrize("wait", [asyncio.shield, lambda task: task], ids=["shielded", "awaited"])
def test_a_plans_own_read_never_goes_to_baselines_client(share, library, wait):
    value, kept, failure = share(library, "dead", lambda s: for_plans(s).incr("fill"), wait=wait)
    assert failure and isinstance(value, redis.ConnectionError) and kept == b"1"


def test_the_plans_client_makes_no_read_without_a_turn_even_under_a_shield(agent, share):
    agent.turns_are_refused = True
    value, _, failure = share(redis.asyncio, "another", lambda s: for_plans(s).ping())
    assert failure and isinstance(value, ebb.CallError)


def failure_of(agent, plan="heavy"):
    """Plays one request, and returns its plan's error."""
    request = agent.start_plan(plan=plan)
    _, f = agent.expect(_wire.RETURN)
    agent.result(request, "failed", patience=PATIENCE)
    return (f.integer(), f.text())[1]


def test_a_plan_that_catches_the_error_of_a_call_without_its_context_fails(agent, client, meanwhile, options):
    with ebb.redis.store("features", lambda: redis.Redis(**options)) as store:

        def careless():
            with contextlib.suppress(ebb.PlanError):
                contextvars.Context().run(for_plans(store).get, "k")

        for plan, fails in (careless, True), (str, False):
            result = meanwhile(client.do, ebb.Request(), str, {"heavy": plan})
            assert ("lacks the plan's context" in failure_of(agent)) == fails
            result.result()


def test_a_plan_that_keeps_calling_baselines_client_is_rationed_and_told_why(agent, client, meanwhile, options):
    with ebb.redis.store("features", lambda: redis.Redis(**options)) as store:
        for _ in range(250):
            result = meanwhile(client.do, ebb.Request(), str, {"heavy": lambda: store.incr("rationed")})
            assert "ebb.redis.for_plans" in failure_of(agent)
            result.result()
        assert store.get("rationed") == b"7"


def test_no_plan_starts_while_an_earlier_one_has_a_baseline_connection(agent, client, meanwhile, options):
    with ebb.redis.store("features", lambda: redis.Redis(**options)) as store, redis.Redis(**options) as other:
        plans = {"heavy": lambda: store.blpop("lent"), "light": str}
        first = meanwhile(client.do, ebb.Request(), str, plans)
        request = agent.start_plan()
        until(lambda: other.info("clients")["blocked_clients"])
        agent.result(request, "late", patience=PATIENCE)
        first.result()
        meanwhile(client.do, ebb.Request(), str, plans)
        assert "while an earlier one has a baseline connection" in failure_of(agent, "light")
        other.rpush("lent", 1)
        agent.expect(_wire.RETURN)
        meanwhile(client.do, ebb.Request(), str, plans)
        assert not failure_of(agent, "light")


def test_a_call_on_baselines_client_does_not_end_the_fill_that_made_it(agent, meanwhile, options):
    store = ebb.redis.store("features", lambda: redis.asyncio.Redis(**options))

    async def main():
        flight = asyncio.Future()

        async def fill():
            missed = await store.get("missing")
            await ebb.aio.pause()
            await asyncio.sleep(0.01)
            return missed, ebb.time_left() > 0

        async def plan():
            flight.set_result(asyncio.create_task(fill()))
            await flight.result()

        async def baseline():
            return await (await flight)

        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            return (await client.do(ebb.Request(), baseline, {"heavy": plan})).value

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001)))
    assert asyncio.run(main()) == (None, True)


def test_a_plans_end_cancels_no_call_on_baselines_client(agent, meanwhile, options):
    store = ebb.redis.store("features", lambda: redis.asyncio.Redis(**options))

    async def main(other):
        answer = asyncio.Future()

        async def plan():
            try:
                answer.set_result(await store.blpop("not cancelled"))
            finally:
                answer.cancel()

        async def baseline():
            await asyncio.to_thread(until, lambda: other.info("clients")["blocked_clients"])

        async with ebb.aio.Client(agent.address) as client, store:
            await client.wait_for_agent(PATIENCE)
            await client.do(ebb.Request(), baseline, {"heavy": plan})
            await asyncio.to_thread(other.rpush, "not cancelled", 1)
            return await answer

    meanwhile(lambda: (agent.accept(), agent.start_plan(max_wait=0.001)))
    with redis.Redis(**options) as other:
        assert asyncio.run(main(other)) == (b"not cancelled", b"1")
