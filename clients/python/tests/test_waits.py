"""Plans that give up on work before it has made a step, and plans that look like them and are whole."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import functools
import queue
import socket
import subprocess
import sys
import threading
import time
import types

import anyio
import httpx
import pytest
from conftest import PATIENCE
from test_client import a_step, a_step_on_a_thread, do, run_under_asyncio, start_thread, unfinished_steps
from test_outcomes import until

import ebb
from ebb import _carried, _wire

GAVE_UP = 1, "ebb._types.PlanError: ebb: the plan gave up on a task, job or thread, or left it running"
TIMEOUTS = concurrent.futures.TimeoutError, asyncio.TimeoutError, queue.Empty


@pytest.fixture
def after_the_test():
    over = threading.Event()
    yield over
    over.set()


@pytest.fixture
def busy_pool():
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        pool.submit((over := threading.Event()).wait)
        yield pool
        over.set()


def in_a_wrapper(code):
    context = contextvars.copy_context()
    return lambda: context.run(code)


def hidden(code):
    """Keeps the plan's context where Ebb does not look for it."""
    request = types.SimpleNamespace(context=contextvars.copy_context())
    return lambda: request.context.run(code)


class Job:
    def __init__(self, code):
        self.context, self.code = contextvars.copy_context(), code

    def run(self):
        self.context.run(self.code)


class CallableJob(Job):
    __call__ = Job.run


class JobThread(Job, threading.Thread):
    def __init__(self, code):
        threading.Thread.__init__(self)
        super().__init__(code)


@pytest.mark.parametrize(
    "give_up",
    [
        lambda job: job.result(0),
        lambda job: job.cancel(),
        lambda job: concurrent.futures.wait([job], 0),
        lambda job: list(concurrent.futures.as_completed([job], 0)),
    ],
)
def test_a_plan_that_stops_waiting_for_a_queued_job_is_unfinished(agent, client, meanwhile, busy_pool, give_up):
    def plan():
        with contextlib.suppress(*TIMEOUTS):
            give_up(busy_pool.submit(hidden(a_step_on_a_thread)))

    assert unfinished_steps(agent, client, meanwhile, plan) == GAVE_UP


@pytest.mark.parametrize("bind", [lambda run: run, functools.partial])
def test_a_plan_that_only_polls_a_queued_job_is_unfinished(agent, client, meanwhile, busy_pool, bind):
    def plan():
        busy_pool.submit(bind(contextvars.copy_context().run), a_step_on_a_thread).done()

    assert unfinished_steps(agent, client, meanwhile, plan) == GAVE_UP


@pytest.mark.parametrize("joins", [False, True])
def test_a_plan_that_leaves_a_thread_before_its_step_is_unfinished(agent, client, meanwhile, after_the_test, joins):
    def plan():
        if joins:
            (thread := threading.Thread(target=hidden(after_the_test.wait))).start()
            thread.join(0)
        else:
            start_thread(after_the_test.wait)

    assert unfinished_steps(agent, client, meanwhile, plan) == GAVE_UP


def run_in(context, code):
    context.run(code)


@pytest.mark.parametrize(
    "start",
    [
        lambda pool, code: pool.submit(in_a_wrapper(code)),
        lambda pool, code: pool.submit(functools.partial(functools.cache(in_a_wrapper(code)))),
        lambda pool, code: pool.submit(lambda context=contextvars.copy_context(): context.run(code)),  # noqa: B008
        lambda pool, code: pool.submit(run_in, contextvars.copy_context(), code),
        lambda pool, code: pool.submit(run_in, context=contextvars.copy_context(), code=code),
        lambda pool, code: pool.submit(Job(code).run),
        lambda pool, code: pool.submit(CallableJob(code)),
        lambda _, code: threading.Thread(target=in_a_wrapper(code)).start(),
        lambda _, code: threading.Thread(target=run_in, args=(contextvars.copy_context(), code)).start(),
        lambda _, code: JobThread(code).start(),
    ],
)
def test_a_plan_that_gives_up_on_wrapped_work_is_unfinished(agent, client, meanwhile, busy_pool, after_the_test, start):
    def plan():
        results = queue.SimpleQueue()
        start(busy_pool, lambda: results.put(after_the_test.wait()))
        with contextlib.suppress(queue.Empty):
            results.get(timeout=0)

    assert unfinished_steps(agent, client, meanwhile, plan) == GAVE_UP


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-timed-out-queued-job-served-in-part.md")
def test_a_plan_that_gives_up_on_hidden_work_through_a_queue_is_unfinished(agent, client, meanwhile):
    def plan():
        results = queue.SimpleQueue()
        for_a_busy_worker.put(in_a_wrapper(lambda: results.put(a_step_on_a_thread())))
        with contextlib.suppress(queue.Empty):
            results.get(timeout=0)

    for_a_busy_worker = queue.SimpleQueue()
    assert unfinished_steps(agent, client, meanwhile, plan)[0] == 1


def test_a_plan_may_leave_an_idle_executor_that_has_its_context(agent, client, meanwhile):
    def adopt(context):
        for variable, value in context.items():
            variable.set(value)

    def plan():
        pools.append(concurrent.futures.ThreadPoolExecutor(initializer=adopt, initargs=(contextvars.copy_context(),)))
        return pools[0].submit(a_step_on_a_thread).result()

    pools = []
    assert unfinished_steps(agent, client, meanwhile, plan) == (0, "")
    pools[0].shutdown()


def test_a_cache_is_not_searched_for_contexts():
    cached = functools.lru_cache(10)(lambda _: contextvars.Context())
    cached(1)
    assert not list(_carried.contexts_in(cached))


class LazyProxy:
    def __getattribute__(self, name):
        raise AssertionError(name)

    def __call__(self):
        pass


def test_an_asyncio_plan_may_leave_jobs_that_lack_its_context(agent, meanwhile, busy_pool):
    async def plan():
        def again():
            return again, unset

        loop, task = asyncio.get_running_loop(), asyncio.current_task()
        busy_pool.submit(again)
        busy_pool.submit(LazyProxy())
        busy_pool.submit(in_baseline)
        busy_pool.submit(contextvars.Context().run, len, dict.fromkeys(range(1000)))
        busy_pool.submit(lambda: loop.call_soon_threadsafe(task.done))
        busy_pool.submit(loop.call_soon_threadsafe, task.add_done_callback, print)
        unset = None

    in_baseline = in_a_wrapper(list)
    assert judged_under_asyncio(agent, meanwhile, plan) == (0, "")


async def its_error(task):
    return task.exception()


@pytest.mark.parametrize("raises", [False, True])
@pytest.mark.parametrize(
    ("has_ended", "take"),
    [
        (False, lambda task: task),
        (False, asyncio.shield),
        (True, lambda task: task),
        (True, asyncio.shield),
        (True, asyncio.gather),
        (True, lambda task: asyncio.wait_for(task, PATIENCE)),
        (True, lambda task: asyncio.sleep(0, task.result())),
        (True, its_error),
    ],
)
def test_a_plan_whose_task_has_given_up_on_a_job_is_unfinished(agent, meanwhile, busy_pool, has_ended, take, raises):
    async def give_up():
        job = busy_pool.submit(contextvars.copy_context().run, a_step_on_a_thread)
        with contextlib.suppress(*() if raises else TIMEOUTS):
            job.result(0)
        job.cancel()

    async def plan():
        task = asyncio.create_task(give_up())
        if has_ended:
            await asyncio.sleep(0)
        with contextlib.suppress(*TIMEOUTS):
            await take(task)

    assert judged_under_asyncio(agent, meanwhile, plan) == GAVE_UP


def test_a_plan_may_take_a_task_that_has_left_work_in_the_background(agent, meanwhile, busy_pool):
    async def log():
        busy_pool.submit(contextvars.copy_context().run, print)

    async def fill():
        background.append(asyncio.create_task(asyncio.to_thread(time.sleep, 0.1)))
        background.append(asyncio.create_task(log()))
        background[-1].add_done_callback(lambda done: done.exception() or done.result())
        await a_step()

    async def plan():
        await asyncio.shield(fill())

    background = []
    assert judged_under_asyncio(agent, meanwhile, plan) == (0, "")


def test_a_plan_whose_hidden_work_has_begun_a_step_after_its_return_is_not_started_again(agent, client, meanwhile):
    def plan():
        queued.append(in_a_wrapper(a_step_on_a_thread))

    queued = []
    meanwhile(do, client, plan)
    request = agent.start_plan()
    agent.expect(_wire.RETURN)
    agent.result(request, "failed", patience=PATIENCE)
    with contextlib.suppress(ebb.PlanEnded):
        queued.pop()()
    assert "heavy is stopped" in unfinished_steps(agent, client, meanwhile, plan)[1] and not queued


def test_a_plan_stays_stopped_when_the_client_connects_again(agent, client, meanwhile):
    earlier = client._session
    ebb._ration.of("heavy", earlier.rations).stop("it is faulty")
    agent.conn.shutdown(socket.SHUT_RDWR)
    agent.accept()
    until(lambda: client._session is not earlier)
    agent.result(0, "", patience=PATIENCE)
    until(lambda: client._session.patience)
    assert "heavy is stopped" in unfinished_steps(agent, client, meanwhile, str)[1]


def test_a_plan_stays_stopped_on_a_clients_next_loop(agent, meanwhile):
    client = ebb.aio.Client(agent.address)

    async def ration():
        accepted = meanwhile(agent.accept)
        assert await client.wait_for_agent(PATIENCE)
        accepted.result()
        return ebb._ration.of("heavy", client._keeper()._session.rations)

    asyncio.run(ration()).stop("it is faulty")
    with pytest.raises(ebb.PlanError, match="heavy is stopped"):
        asyncio.run(ration()).admit()
    assert asyncio.run(client.close())


def test_a_plan_may_poll_a_job_and_leave_one_that_lacks_its_context(agent, client, meanwhile, busy_pool):
    def plan():
        busy_pool.submit(print, "a metric")
        may_go = threading.Event()
        job = meanwhile(contextvars.copy_context().run, lambda: may_go.wait() and a_step_on_a_thread())
        with contextlib.suppress(*TIMEOUTS):
            job.result(0)
        may_go.set()
        return job.result(PATIENCE)

    assert unfinished_steps(agent, client, meanwhile, plan) == (0, "")


def judged_under_asyncio(agent, meanwhile, plan):
    returned = run_under_asyncio(agent, meanwhile, plan)
    return returned.integer(), returned.text()


async def queued_step():
    async with asyncio.Semaphore(0):
        await a_step()


@pytest.mark.parametrize(
    "start",
    [
        lambda _: asyncio.create_task(queued_step()),
        lambda _: asyncio.gather(queued_step()),
        lambda _: asyncio.shield(queued_step()),
        lambda pool: asyncio.get_running_loop().run_in_executor(pool, hidden(a_step_on_a_thread)),
    ],
)
def test_an_asyncio_plan_that_stops_waiting_for_queued_work_is_unfinished(agent, meanwhile, busy_pool, start):
    async def plan():
        await asyncio.wait([started := start(busy_pool)], timeout=0)
        started.add_done_callback(lambda done: done.cancelled() or done.exception())

    assert judged_under_asyncio(agent, meanwhile, plan) == GAVE_UP


def test_an_asyncio_plan_may_leave_a_task_that_it_never_waited_for(agent, meanwhile):
    async def plan():
        background.append(asyncio.create_task(asyncio.to_thread(time.sleep, 0.1)))
        background.append(asyncio.create_task(asyncio.wait([asyncio.create_task(asyncio.sleep(PATIENCE))])))
        await asyncio.sleep(0)

    background = []
    assert judged_under_asyncio(agent, meanwhile, plan) == (0, "")


async def once_done(job):
    await asyncio.wait([job])
    return await job


@pytest.mark.parametrize("wrapped", [False, True])
@pytest.mark.parametrize(
    ("take", "unfinished"),
    [
        (lambda job: job, 0),
        (once_done, 0),
        (asyncio.gather, 0),
        (asyncio.shield, 0),
        (lambda job: asyncio.wait_for(job, PATIENCE), 0),
        (lambda job: next(asyncio.as_completed([job])), 0),
        (lambda job: asyncio.wait([job]), 1),
        (lambda job: asyncio.wait([asyncio.gather(job)]), 1),
    ],
)
def test_a_step_in_a_loops_job_counts_only_if_its_future_is_taken(agent, meanwhile, wrapped, take, unfinished):
    def plan():
        job = contextvars.copy_context().run, a_step_on_a_thread
        loop = asyncio.get_running_loop()
        return take(asyncio.wrap_future(meanwhile(*job)) if wrapped else loop.run_in_executor(None, *job))

    assert judged_under_asyncio(agent, meanwhile, plan)[0] == unfinished


@pytest.fixture
def web(meanwhile):
    def answer_once():
        with server.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE)
        meanwhile(answer_once)
        yield f"http://localhost:{server.getsockname()[1]}"


@pytest.mark.parametrize("step", ["none", "of threads", "of asyncio"])
def test_a_plan_that_uses_httpx_on_its_own_loop_is_whole(agent, client, meanwhile, web, step, monkeypatch):
    monkeypatch.setitem(anyio.connect_tcp.__kwdefaults__, "happy_eyeballs_delay", PATIENCE)

    async def get(_=None):
        async with httpx.AsyncClient(trust_env=False, timeout=PATIENCE) as session:
            return (await session.get(web)).raise_for_status()

    async def as_a_step():
        return await ebb.aio.http("web", get, "/")

    plans = {
        "none": lambda: asyncio.run(get()),
        "of threads": lambda: ebb.http("web", lambda _: asyncio.run(get()), "/"),
        "of asyncio": lambda: asyncio.run(as_a_step()),
    }
    assert unfinished_steps(agent, client, meanwhile, plans[step]) == (0, "")


@pytest.mark.parametrize("gives_up", [False, True])
def test_a_task_group_of_anyios_takes_its_answers_unless_it_is_cancelled(agent, client, meanwhile, gives_up):
    async def main():
        async with anyio.create_task_group() as group:
            group.start_soon(a_step)
            group.start_soon(anyio.to_thread.run_sync, a_step_on_a_thread)
            if gives_up:
                group.start_soon(queued_step)
                group.cancel_scope.cancel()

    unfinished, error = unfinished_steps(agent, client, meanwhile, lambda: anyio.run(main))
    assert "cancelled one of its tasks" in error if gives_up else (unfinished, error) == (0, "")


def test_a_gather_ends_where_asyncio_has_been_given_its_python_classes():
    """nest_asyncio does that, and `gather` keeps its compiled future."""
    code = """if True:
        import asyncio
        asyncio.Task, asyncio.Future = asyncio.tasks._PyTask, asyncio.futures._PyFuture
        from ebb import _tasks
        async def main():
            _tasks._put_into(gathering := asyncio.gather(asyncio.sleep(0, "done")), set())
            asyncio.get_running_loop().set_exception_handler(lambda loop, _: loop.stop())
            assert await gathering == ["done"]
        asyncio.new_event_loop().run_until_complete(main())
    """
    subprocess.run([sys.executable, "-c", code], check=True, timeout=PATIENCE)
