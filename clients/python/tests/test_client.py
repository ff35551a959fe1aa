import array
import asyncio
import concurrent.futures
import contextlib
import contextvars
import enum
import itertools
import multiprocessing
import os
import select
import socket
import subprocess
import sys
import threading
import time
import types
import uuid
from decimal import Decimal

import grpc
import pytest
from conftest import PATIENCE, SCOPE

import ebb
from ebb import _wire


def do(client, plan, baseline=lambda: "base"):
    return client.do(ebb.Request(), baseline, {"heavy": plan})


def test_a_generated_stub_works_on_a_stage_in_the_requests_context(agent, client, meanwhile):
    messages, services = grpc.protos_and_services("model.proto")
    stub, trace = services.ModelStub(ebb.stage("model")), contextvars.ContextVar("trace")
    question = messages.Text(value="x" * 3_900_000)
    answer = messages.Text(value="y" * 3_900_000)

    def serve():
        trace.set("t1")
        return do(client, lambda: stub.Score(question, timeout=PATIENCE, metadata=[("trace", trace.get())]))

    result, request = meanwhile(serve), agent.start_plan()
    call, f = agent.expect(_wire.CALL)
    assert (f.integer(), f.text(), f.text()) == (SCOPE, "model", "/test.Model/Score")
    assert f._data.endswith(_wire.texts(["trace", "t1"]) + _wire.blob(question.SerializeToString()))
    agent.send(_wire.REPLY, call, 0, "", answer.SerializeToString())
    assert agent.expect(_wire.RETURN)[1].integer() == 0
    agent.result(request, "enhanced")
    assert result.result() == ebb.Result(answer, "enhanced", "heavy", "last token")
    _, f = agent.expect(_wire.END)
    assert (f.integer(), f.integer()) == (_wire.SERVED_PLAN, 2)


@pytest.mark.parametrize("limit", [{"cutoff": 0.3}, {"max_wait": 0.3}])
def test_a_frozen_agent_holds_no_reply_past_its_limit_and_the_plan_stops(agent, client, meanwhile, limit):
    def endless():
        while True:
            ebb.pause()

    began, frozen = time.monotonic(), threading.Event()
    result = meanwhile(do, client, endless, lambda: frozen.wait(PATIENCE) and "base")
    agent.send(_wire.TRAIL, agent.start_plan(**limit), 5, "a,b")
    frozen.set()
    assert result.result().explanation[-2:] == (5e-9, ("a", "b"))
    assert result.result() == ebb.Result("base", "late", "heavy", "held token")
    assert 0.3 <= time.monotonic() - began < PATIENCE / 2
    _, f = agent.expect(_wire.RETURN)
    assert (f.integer(), f.text(), f.integer())[2] == 1, "it is late, and has not failed"


def test_an_agent_that_reads_nothing_blocks_no_request_and_is_given_up(agent, client, monkeypatch):
    monkeypatch.setattr(ebb._session, "SILENCE", 0.2)
    session = client._session
    while session.alive:
        result = client.do(ebb.Request(endpoint="other", user="u" * 50_000), lambda: "base", {})
        assert result == ebb.Result("base", "no_agent")
    agent.accept()


def test_an_agent_that_dies_ends_the_hold_and_voids_the_token(agent, client, meanwhile):
    result = meanwhile(do, client, lambda: ebb.stage("model").unary_unary("/m")(b""))
    agent.start_plan(cutoff=10 * PATIENCE)
    agent.expect(_wire.CALL)
    agent.conn.shutdown(socket.SHUT_RDWR)
    assert result.result(PATIENCE) == ebb.Result("base", "late", "heavy")


def test_the_agent_learns_how_many_http_calls_it_must_have_answered(agent, client, meanwhile):
    def plan():
        return [ebb.http("web", str, path) for path in ("/a", "/b")]

    meanwhile(do, client, plan)
    request = agent.start_plan()
    _, f = agent.expect(_wire.RETURN)
    agent.result(request, "failed")
    assert (f.integer(), f.text(), f.integer(), f.integer()) == (0, "", 0, 2)


def test_an_http_call_that_times_out_unsent_fails_a_plan_that_catches_it(agent, client, meanwhile):
    def send(url, timeout):
        assert url.endswith(f"/v1/calls/{SCOPE}/web/score")
        if not timeout:
            raise TimeoutError

    def plan():
        for timeout in (1, 0):
            with contextlib.suppress(TimeoutError):
                ebb.http("web", send, "/score", timeout=timeout)

    meanwhile(do, client, plan)
    request = agent.start_plan()
    _, f = agent.expect(_wire.RETURN)
    agent.result(request, "failed")
    assert (f.integer(), f.text()) == (1, "TimeoutError")


def run_under_asyncio(agent, meanwhile, plan, baseline=lambda: asyncio.sleep(0)):
    """Returns the fields of the plan's RETURN."""

    def play():
        agent.accept()
        request = agent.start_plan()
        _, returned = agent.expect(_wire.RETURN)
        agent.result(request, "failed")
        return returned

    async def main():
        async with ebb.aio.Client(agent.address) as client:
            await client.wait_for_agent(PATIENCE)
            await client.do(
                ebb.Request(), lambda: asyncio.gather(baseline(), asyncio.wrap_future(played)), {"heavy": plan}
            )

    played = meanwhile(play)
    asyncio.run(main())
    return played.result()


@pytest.mark.parametrize(
    "call",
    [
        lambda: ebb.aio.stage("model").unary_unary("/m")(b""),
        lambda: ebb.aio.http("web", asyncio.sleep, "/"),
        lambda: ebb.aio.split(2, asyncio.sleep),
        lambda: ebb.aio.fan_out(asyncio.sleep),
    ],
)
def test_a_call_that_is_cancelled_before_its_first_turn_is_unfinished(agent, meanwhile, call):
    async def plan():
        asyncio.create_task(call()).cancel()

    assert run_under_asyncio(agent, meanwhile, plan).integer() == 1


def test_a_plan_that_stops_waiting_for_a_part_is_unfinished(agent, meanwhile):
    async def plan():
        may_end, ended = asyncio.Event(), asyncio.Event()

        async def part():
            async with ebb.aio.read("features"):
                await may_end.wait()
            ended.set()

        done, _ = await asyncio.wait([asyncio.create_task(part())], timeout=0.01)
        result = "whole" if done else "partial"
        may_end.set()
        await ended.wait()  # The plan's other work outlasts the part.
        return result

    assert run_under_asyncio(agent, meanwhile, plan).integer() == 1


def since_3_12(case):
    return pytest.param(case, marks=pytest.mark.skipif(sys.version_info < (3, 12), reason="before 3.12"))


async def a_step():
    with ebb.local("here"):
        await asyncio.sleep(0)


async def awaited_when_done(code):
    await asyncio.wait([task := asyncio.create_task(code)])
    await task


async def in_a_group(code):
    async with asyncio.TaskGroup() as group:
        group.create_task(code)


@pytest.mark.parametrize(
    "take",
    [
        asyncio.create_task,
        asyncio.gather,
        asyncio.shield,
        awaited_when_done,
        lambda code: asyncio.wait_for(code, PATIENCE),
        lambda code: next(asyncio.as_completed([code])),
        lambda code: asyncio.to_thread(asyncio.run, code),
        pytest.param(in_a_group, marks=pytest.mark.skipif(not hasattr(asyncio, "TaskGroup"), reason="before 3.11")),
    ],
)
@pytest.mark.parametrize("taken", [False, True])
def test_a_step_counts_only_if_every_task_between_it_and_the_plan_is_taken(agent, meanwhile, take, taken):
    async def middle():
        await take(a_step())

    async def plan():
        await asyncio.wait([task := asyncio.create_task(middle())])
        return taken and task.result()

    assert run_under_asyncio(agent, meanwhile, plan).integer() == (0 if taken else 1)


@pytest.mark.parametrize(
    "start",
    [
        since_3_12(lambda code: asyncio.create_task(code, context=contextvars.copy_context())),
        since_3_12(lambda code: asyncio.create_task(code, context=asyncio.current_task().get_context())),
        asyncio.gather,
        lambda code: asyncio.gather(asyncio.gather(code), asyncio.sleep(0)),
        asyncio.shield,
        lambda code: asyncio.gather(asyncio.shield(code)),
    ],
)
@pytest.mark.parametrize("taken", [False, True])
def test_an_abandoned_task_gather_or_shield_takes_nothing(agent, meanwhile, start, taken):
    async def plan():
        if taken:
            return await start(a_step())
        await asyncio.wait([started := start(a_step())], timeout=0)
        while not started.done():  # noqa: ASYNC110
            await asyncio.sleep(0)

    assert run_under_asyncio(agent, meanwhile, plan).integer() == (0 if taken else 1)


@pytest.mark.parametrize("take", [lambda done: done, asyncio.gather, lambda done: asyncio.sleep(0, done.result())])
def test_a_gather_may_be_taken_after_it_has_ended(agent, meanwhile, take):
    async def plan():
        await asyncio.wait([both := asyncio.gather(a_step(), a_step())])
        await take(both)

    assert run_under_asyncio(agent, meanwhile, plan).integer() == 0


def a_step_on_a_thread():
    with ebb.local("here"):
        return "scores"


def test_a_step_in_a_task_that_the_loop_did_not_make_is_never_taken(agent, meanwhile):
    assert run_under_asyncio(agent, meanwhile, lambda: asyncio.wait([asyncio.Task(a_step())])).integer() == 1


def test_a_task_that_a_plans_callback_makes_is_the_plans(agent, meanwhile):
    async def plan():
        made = asyncio.Future()
        asyncio.get_running_loop().call_soon(lambda: made.set_result(asyncio.create_task(asyncio.sleep(PATIENCE))))
        (await made).cancel()

    returned = run_under_asyncio(agent, meanwhile, plan)
    assert (returned.integer(), "cancelled one of its tasks" in returned.text()) == (0, True)


@pytest.mark.parametrize("taken", [False, True])
def test_a_step_in_an_executors_job_counts_only_if_its_result_is_taken(agent, client, meanwhile, taken):
    def plan():
        concurrent.futures.wait([job := meanwhile(contextvars.copy_context().run, a_step_on_a_thread)])
        return taken and job.result()

    meanwhile(do, client, plan)
    request = agent.start_plan()
    _, returned = agent.expect(_wire.RETURN)
    agent.result(request, "failed")
    assert returned.integer() == (0 if taken else 1)


def start_thread(code):
    thread = threading.Thread(target=contextvars.copy_context().run, args=(code,))
    thread.start()
    return thread


def ignores_a_thread():
    thread = start_thread(a_step_on_a_thread)
    while thread.is_alive():  # The plan's other work outlasts it.
        time.sleep(0.001)


def gives_up_on_a_thread():
    given_up = threading.Event()
    thread = start_thread(lambda: given_up.wait() and a_step_on_a_thread())
    thread.join(0.001)
    given_up.set()
    thread.join()


def ignores_a_thread_that_took_a_jobs_result():
    with concurrent.futures.ThreadPoolExecutor() as jobs:
        concurrent.futures.wait([job := jobs.submit(contextvars.copy_context().run, a_step_on_a_thread)])
    contextvars.Context().run(start_thread(job.result).join)


def on_another_threads_loop(take):
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        (thread := threading.Thread(target=loop.run_forever)).start()
        take(asyncio.run_coroutine_threadsafe(a_step(), loop))
        loop.call_soon_threadsafe(loop.stop)
        thread.join()


def ignores_a_task_of_another_threads_loop():
    on_another_threads_loop(lambda job: concurrent.futures.wait([job]))


def ignores_a_task_of_its_own_loop():
    async def main():
        await asyncio.wait([asyncio.create_task(a_step())])

    asyncio.run(main())


def unfinished_steps(agent, client, meanwhile, plan):
    meanwhile(do, client, plan)
    request = agent.start_plan()
    _, returned = agent.expect(_wire.RETURN)
    agent.result(request, "failed")
    return returned.integer(), returned.text()


@pytest.mark.parametrize(
    "plan",
    [
        ignores_a_thread,
        gives_up_on_a_thread,
        ignores_a_thread_that_took_a_jobs_result,
        ignores_a_task_of_its_own_loop,
        ignores_a_task_of_another_threads_loop,
    ],
)
def test_a_plan_that_ignores_what_its_own_thread_or_loop_has_got_is_unfinished(agent, client, meanwhile, plan):
    assert unfinished_steps(agent, client, meanwhile, plan)[0] == 1


def a_slow_step_on_a_thread():
    time.sleep(0.02)  # Its plan is already waiting when it ends.
    return a_step_on_a_thread()


def maps_over_an_executor():
    with concurrent.futures.ThreadPoolExecutor() as jobs:
        list(jobs.map(lambda c: c.run(a_slow_step_on_a_thread), [contextvars.copy_context() for _ in range(3)]))


async def awaits_tasks():
    await asyncio.gather(a_step(), awaited_when_done(a_step()), asyncio.to_thread(a_slow_step_on_a_thread))


@pytest.mark.parametrize(
    "plan",
    [
        lambda: start_thread(a_slow_step_on_a_thread).join(),
        lambda: start_thread(a_slow_step_on_a_thread).join(ebb.time_left()),
        lambda: start_thread(lambda: start_thread(a_slow_step_on_a_thread).join()).join(),
        maps_over_an_executor,
        lambda: asyncio.run(awaits_tasks()),
        lambda: start_thread(lambda: asyncio.run(awaits_tasks())).join(),
        lambda: on_another_threads_loop(lambda job: job.result()),
    ],
)
def test_a_plan_that_waits_for_its_own_threads_jobs_and_loops_is_whole(agent, client, meanwhile, plan):
    assert unfinished_steps(agent, client, meanwhile, plan) == (0, "")


def test_the_loops_task_factory_stays_as_it_was(agent, meanwhile):
    seen, turns = set(), []

    async def plan():
        for turn in range(3):
            turns.append(turn)
            await asyncio.create_task(a_step())

    async def baseline():
        while len(turns) < 3:
            await asyncio.sleep(0)
            seen.add(asyncio.get_running_loop().get_task_factory())

    assert run_under_asyncio(agent, meanwhile, plan, baseline).integer() == 0 and seen == {None}


def test_a_plan_with_a_loop_of_its_own_is_woken_by_its_answer(agent, client, meanwhile):
    async def call():
        return await ebb.aio.stage("model").unary_unary("/m")(b"")

    result = meanwhile(do, client, lambda: asyncio.run(call()))
    request = agent.start_plan(cutoff=10 * PATIENCE, max_wait=PATIENCE)
    asked, _ = agent.expect(_wire.CALL)
    time.sleep(0.05)  # The loop falls asleep.
    agent.send(_wire.REPLY, asked, 0, "", b"scores")
    agent.expect(_wire.RETURN)
    agent.result(request, "enhanced")
    assert result.result().value == b"scores"


async def a_read():
    async with ebb.aio.read("features"):
        await ebb.aio.pause()
        return "features"


def a_read_on_a_thread():
    with ebb.read("features"):
        return "features"


@pytest.mark.parametrize("fill", [a_read, lambda: asyncio.to_thread(a_read_on_a_thread)])
@pytest.mark.parametrize("turn", ["never comes", "is refused", "is late"])
def test_a_read_that_baseline_shares_neither_waits_for_ebb_nor_gets_its_error(agent, meanwhile, fill, turn):
    async def main():
        client, shared = ebb.aio.Client(agent.address), []

        async def plan():
            shared.append(asyncio.create_task(fill()))
            await asyncio.shield(shared[0])

        async def baseline():
            request = await asyncio.to_thread(agent.start_plan, 10 * PATIENCE, 0.001)
            work, _ = await asyncio.to_thread(agent.expect, _wire.WORK)
            if turn != "never comes":
                agent.result(request, "late") if turn == "is late" else agent.send(_wire.REPLY, work, 8, "busy", b"")
                while not shared[0].done():  # noqa: ASYNC110
                    await asyncio.sleep(0.001)
            return await asyncio.wait_for(asyncio.shield(shared[0]), PATIENCE)

        await client.wait_for_agent(PATIENCE)
        assert (await client.do(ebb.Request(), baseline, {"heavy": plan})).value == "features"
        assert (await asyncio.to_thread(agent.expect, _wire.RETURN))[1].integer() == 1, "the plan fails instead"

    agent.gives_turns = False
    meanwhile(agent.accept)
    asyncio.run(main())


def test_a_batcher_that_a_plan_has_started_goes_on_reading_for_baseline(agent, meanwhile):
    async def main():
        client, began, asked, batchers = ebb.aio.Client(agent.address), asyncio.Event(), asyncio.Event(), []

        async def batcher():
            began.set()
            await asked.wait()
            async with ebb.aio.read("features"):
                return "features"

        async def plan():
            batchers.append(asyncio.create_task(batcher()))

        await client.wait_for_agent(PATIENCE)
        meanwhile(agent.start_plan, PATIENCE, 0.001)
        await client.do(ebb.Request(), began.wait, {"heavy": plan})
        asked.set()
        await asyncio.sleep(0)
        assert await batchers[0] == "features"

    meanwhile(agent.accept)
    asyncio.run(main())


@pytest.mark.xfail(strict=True, raises=ebb.CallError, reason="journal/bugs/bug-threads-shared-read-fails-baseline.md")
def test_a_read_on_a_plans_own_thread_gives_baseline_no_error_of_ebbs(agent, client, meanwhile):
    shared = concurrent.futures.Future()

    def plan():
        try:
            shared.set_result(a_read_on_a_thread())
        except ebb.CallError as error:
            shared.set_exception(error)

    agent.gives_turns = False
    result = meanwhile(do, client, plan, shared.result)
    agent.start_plan(max_wait=0.001)
    agent.send(_wire.REPLY, agent.expect(_wire.WORK)[0], 8, "busy", b"")
    assert result.result().value == "features"


@pytest.mark.parametrize("wraps", [False, True])
def test_a_plan_whose_error_has_failed_a_baseline_is_not_started_again(agent, client, meanwhile, wraps):
    shared, started = concurrent.futures.Future(), []

    def plan():
        started.append(1)
        try:
            a_read_on_a_thread()
        except ebb.CallError as error:
            shared.set_exception(error)

    def baseline():
        try:
            shared.result()
        except ebb.CallError as error:
            if wraps:
                raise LookupError from error
            raise

    agent.gives_turns = False
    first = meanwhile(do, client, plan, baseline)
    agent.start_plan()
    agent.send(_wire.REPLY, agent.expect(_wire.WORK)[0], 8, "busy", b"")
    assert first.exception()
    agent.expect(_wire.RETURN)
    assert "heavy is stopped" in unfinished_steps(agent, client, meanwhile, plan)[1] and started == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-python-open-subscription.md")
def test_a_read_that_hides_its_own_error_fails_its_plan(agent, client, meanwhile):
    def plan():
        with ebb.read("features"), contextlib.suppress(ConnectionError):
            raise ConnectionError

    assert unfinished_steps(agent, client, meanwhile, plan)[0] == 1


def refuse_a_read(agent):
    agent.gives_turns = False
    request = agent.start_plan()
    agent.send(_wire.REPLY, agent.expect(_wire.WORK)[0], 8, "busy", b"")
    agent.expect(_wire.RETURN)
    agent.result(request, "failed", patience=PATIENCE)


@pytest.mark.parametrize("in_a_job", [False, True])
def test_a_refused_read_that_nobody_can_share_is_not_made(agent, client, meanwhile, in_a_job):
    got = []

    def read():
        stopping = threading.Event()
        try:
            got.append(stopping.is_set() or a_read_on_a_thread())
        except ebb.CallError as error:
            got.append(str(error))

    meanwhile(do, client, lambda: meanwhile(contextvars.copy_context().run, read).result() if in_a_job else read())
    refuse_a_read(agent)
    assert got == ["busy"]


def test_a_batchers_read_that_is_refused_while_its_plan_runs_is_made(agent, meanwhile):
    async def main():
        client, for_baseline, batchers = ebb.aio.Client(agent.address), asyncio.Future(), []

        async def batcher():
            try:
                for_baseline.set_result(await a_read())
            except ebb.CallError as error:
                for_baseline.set_exception(error)

        async def plan():
            batchers.append(asyncio.create_task(batcher()))
            await asyncio.Future()

        await client.wait_for_agent(PATIENCE)
        await client.do(ebb.Request(), lambda: for_baseline, {"heavy": plan})

    def refuse():
        agent.accept()
        agent.start_plan(max_wait=0.001)
        agent.send(_wire.REPLY, agent.expect(_wire.WORK)[0], 8, "busy", b"")

    agent.gives_turns = False
    meanwhile(refuse)
    asyncio.run(main())


def test_a_plan_whose_shielded_reads_keep_going_without_a_turn_rests(agent, meanwhile):
    async def main():
        client, made = ebb.aio.Client(agent.address), []

        async def plan():
            made.append(await asyncio.shield(a_read()))

        def refuse():
            request = agent.start_plan()
            if len(made) < 5:
                agent.send(_wire.REPLY, agent.expect(_wire.WORK)[0], 8, "busy", b"")
            _, returned = agent.expect(_wire.RETURN)
            agent.result(request, "failed")
            return returned.integer(), returned.text()

        await client.wait_for_agent(PATIENCE)
        for _ in range(6):
            result = await client.do(ebb.Request(), lambda: asyncio.to_thread(refuse), {"heavy": plan})
        assert len(made) == 5 and "resting" in result.value[1]

    agent.gives_turns = False
    meanwhile(agent.accept)
    asyncio.run(main())


async def watch(task):
    await task


@pytest.mark.parametrize(
    "observe",
    [
        lambda task: task.add_done_callback(lambda done: done.exception()),
        lambda task: task.add_done_callback(lambda done: done.result()),
        lambda task: asyncio.create_task(watch(task)),
        lambda task: asyncio.shield(task).cancel(),
    ],
)
@pytest.mark.parametrize("taken", [False, True])
def test_an_observer_of_a_task_takes_nothing_for_the_plan(agent, meanwhile, observe, taken):
    async def plan():
        observe(task := asyncio.create_task(a_step()))
        await asyncio.wait([task])
        return taken and await task

    assert run_under_asyncio(agent, meanwhile, plan).integer() == (0 if taken else 1)


@pytest.mark.parametrize("wait", [asyncio.Future, lambda: asyncio.Queue().get()])
@pytest.mark.parametrize("guard", [asyncio.shield, lambda task: task])
def test_a_task_that_times_out_between_two_steps_is_unfinished(agent, meanwhile, wait, guard):
    async def plan():
        halfway = asyncio.Event()

        async def part():
            await a_step()
            halfway.set()
            await wait()
            await a_step()

        task = asyncio.create_task(part())
        await halfway.wait()
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(guard(task), 0)

    assert run_under_asyncio(agent, meanwhile, plan).integer() == 1


async def times_out_beside_its_steps():
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(asyncio.gather(a_step(), asyncio.sleep(PATIENCE), return_exceptions=True), 0.01)


async def cancels_a_task_that_waits_on_a_queue():
    halfway = asyncio.Event()

    async def part():
        await a_step()
        halfway.set()
        await asyncio.Queue().get()

    task = asyncio.create_task(part())
    await halfway.wait()
    task.cancel()


async def tidies_away_a_late_answer():
    await asyncio.wait([task := asyncio.create_task(a_step())])
    task.cancel()
    await asyncio.gather(task, return_exceptions=True)


async def cancels_a_task_before_its_step():
    task = asyncio.create_task(asyncio.sleep(PATIENCE))
    await asyncio.sleep(0)
    task.cancel()


@pytest.mark.parametrize(
    "plan",
    [
        times_out_beside_its_steps,
        cancels_a_task_that_waits_on_a_queue,
        tidies_away_a_late_answer,
        cancels_a_task_before_its_step,
    ],
)
def test_a_plan_that_cancels_a_task_fails(agent, meanwhile, plan):
    returned = run_under_asyncio(agent, meanwhile, plan)
    returned.integer()
    assert "cancelled one of its tasks" in returned.text()


def test_a_steps_library_may_cancel_tasks_and_a_plan_those_that_it_has_awaited(agent, meanwhile):
    async def plan():
        async with ebb.aio.read("features"):
            await cancels_a_task_before_its_step()
        await (task := asyncio.create_task(a_step()))
        task.cancel()

    returned = run_under_asyncio(agent, meanwhile, plan)
    assert (returned.integer(), returned.text()) == (0, "")


@pytest.mark.parametrize("under_asyncio", [False, True])
def test_each_read_waits_for_its_turn(agent, client, meanwhile, under_asyncio):
    made = []

    async def read_in_a_loop(key):
        async with ebb.aio.read("features"):
            made.append(key)

    def plan():
        for key in "ab":
            if under_asyncio:
                asyncio.run(read_in_a_loop(key))
            else:
                with ebb.read("features"):
                    made.append(key)

    agent.gives_turns = False
    meanwhile(do, client, plan)
    request = agent.start_plan()
    for code, so_far in (0, []), (1, ["a"]):
        work, _ = agent.expect(_wire.WORK)
        assert made == so_far
        agent.send(_wire.REPLY, work, code, "", b"")
        assert agent.expect(_wire.WORKED)[0] == work
    assert agent.expect(_wire.RETURN)[1].integer() == 1 and made == ["a"]
    agent.result(request, "store_busy")


def test_a_read_that_would_block_the_loop_fails_its_plan(agent, meanwhile):
    async def plan():
        with ebb.read("features"):
            pass

    returned = run_under_asyncio(agent, meanwhile, plan)
    assert returned.integer() == 1 and "ebb.aio.read" in returned.text()


class CpuClock(threading.local):
    nanoseconds = 0


CPU = CpuClock()


@pytest.fixture
def scripted_cpu(monkeypatch):
    """Has each thread's CPU time pass only in `compute`."""
    monkeypatch.setattr(time, "thread_time_ns", lambda: CPU.nanoseconds)


def compute(milliseconds):
    CPU.nanoseconds += milliseconds * 1_000_000


async def in_turns(milliseconds):
    for _ in range(milliseconds):
        compute(1)
        await asyncio.sleep(0)


@pytest.mark.parametrize("cancelled", [False, True])
@pytest.mark.usefixtures("scripted_cpu")
def test_a_plan_is_charged_for_its_own_task_however_it_ends(agent, meanwhile, cancelled):
    async def plan():
        with ebb.local("here"):
            await in_turns(20)
            if cancelled:
                raise asyncio.CancelledError

    run_under_asyncio(agent, meanwhile, plan, lambda: asyncio.gather(*(in_turns(20) for _ in range(10))))
    assert agent.spent == 20e6


@pytest.mark.usefixtures("scripted_cpu")
def test_a_plan_is_charged_for_its_tasks_and_threads_and_not_for_baseline(agent, meanwhile):
    def stage():
        with ebb.local("here"):
            compute(10)

    async def plan():
        await asyncio.gather(in_turns(10), in_turns(10), asyncio.to_thread(stage))

    run_under_asyncio(agent, meanwhile, plan, lambda: asyncio.gather(*(in_turns(20) for _ in range(10))))
    assert agent.spent == 30e6


@pytest.mark.usefixtures("scripted_cpu")
def test_a_plan_is_charged_for_its_own_thread(agent, client, meanwhile):
    meanwhile(do, client, lambda: compute(20), lambda: compute(100))
    request = agent.start_plan()
    agent.expect(_wire.RETURN)
    agent.result(request, "failed")
    assert agent.spent == 20e6


class Unprintable(Exception):
    def __str__(self):
        raise ValueError


@pytest.mark.parametrize("error", [KeyError("\udc80"), SystemExit(1), Unprintable()])
def test_a_plans_exception_is_kept_and_not_raised(agent, client, meanwhile, error):
    def plan():
        raise error

    result, request = meanwhile(do, client, plan), agent.start_plan()
    agent.expect(_wire.RETURN)
    agent.result(request, "failed", "its text")
    assert (result.result().value, result.result().error) == ("base", error)


def test_baselines_exception_is_raised_and_reported(agent, client):
    with pytest.raises(ZeroDivisionError):
        do(client, str, lambda: 1 / 0)
    request, _ = agent.expect(_wire.BEGIN)
    agent.result(request, "no_plan")
    assert agent.expect(_wire.END)[1].integer() == _wire.BASELINE_FAILED


@pytest.mark.parametrize(
    "fields", [{"size": "big"}, {"hints": {"heavy": None}}, {"hints": [1]}, {"start": time.time()}, {"shards": "ab"}]
)
def test_a_bad_field_costs_only_the_plan(client, fields):
    result = client.do(ebb.Request(**fields), lambda: "base", {})
    assert (result.value, result.reason) == ("base", "excluded") and result.error


class Integer:
    """Is like NumPy's."""

    def __index__(self):
        return 7


@pytest.mark.parametrize("field", ["endpoint", "user", "segment", "shard", "shards"])
@pytest.mark.parametrize(
    "value", [["minors"], (b"minors",), array.array("q", [7]), 7.0, Decimal("7.0"), True, enum.Enum("Age", "minors")(1)]
)
def test_a_name_of_another_type_gets_no_plan_and_is_logged(client, caplog, monkeypatch, field, value):
    monkeypatch.setattr(ebb._race, "_complaints", set())
    _wire.begin(1, ebb.Request(shards=[7]), 0, ())  # What is remembered of it must not stand for 7.0.
    result = client.do(ebb.Request(**{field: [value] if field == "shards" else value}), lambda: "base", {"heavy": str})
    assert (result.value, result.reason) == ("base", "excluded") and str(result.error) in caplog.text


def test_a_name_counts_as_the_text_that_it_stands_for():
    def begin(name):
        return _wire.begin(1, ebb.Request(endpoint=name, user=name, segment=name, shard=name, shards=[name]), 0, ())

    assert begin(Integer()) == begin(7) == begin(b"7") == begin("7")
    assert begin(uuid.UUID(int=7)) == begin(str(uuid.UUID(int=7)))


def test_only_a_user_or_a_shard_may_be_bytes_that_are_no_text(client):
    assert _wire.begin(1, ebb.Request(user=b"\xfe", shard=b"\xff"), 0, ())
    assert client.do(ebb.Request(segment="niños".encode("latin-1")), str, {}).reason == "excluded"


def test_a_dict_that_is_filled_again_changes_no_earlier_requests_plan(agent, client, meanwhile):
    plans, filled = {"heavy": lambda: "own"}, threading.Event()
    result = meanwhile(client.do, ebb.Request(), lambda: (plans.update(heavy=lambda: "other"), filled.set()), plans)
    filled.wait(PATIENCE)
    request = agent.start_plan()
    agent.expect(_wire.RETURN)
    agent.result(request, "enhanced")
    assert result.result().value == "own"


def test_bytes_count_as_the_text_that_they_spell():
    assert _wire.text(b"m\xc3\xa9nage") == _wire.text(bytearray("ménage", "utf-8")) == _wire.text("ménage")
    assert _wire.text(b"\xfe") != _wire.text(b"\xff")


def test_a_member_of_an_enum_counts_as_the_value_that_it_equals():
    name, number = enum.Enum("Name", {"A": "a"}, type=str).A, enum.Enum("Number", {"ONE": 1}, type=int).ONE

    def frames(name, number):
        request = ebb.Request(endpoint=name, user=number, segment=name, shard=number, features={"kind": name})
        return _wire.begin(1, request, 0, ()), ebb._plan.call_body(name, "/m", [(name, name)], b"")

    assert frames(name, number) == frames("a", 1)


def test_a_forked_child_has_a_session_of_its_own_and_leaves_its_parents_alone(agent, client, meanwhile):
    def child():
        client.wait_for_agent(PATIENCE)
        ran = threading.Event()
        assert do(client, ran.set, lambda: ran.wait(PATIENCE)).value

    parents = agent.conn, agent.frames
    process = multiprocessing.get_context("fork").Process(target=child)
    process.start()
    agent.accept()
    agent.start_plan(max_wait=0.001)
    process.join()
    assert process.exitcode == 0
    agent.conn, agent.frames = parents
    result = meanwhile(do, client, str)
    agent.result(agent.expect(_wire.BEGIN)[0], "holdout")
    assert result.result().reason == "holdout"


def test_no_background_thread_takes_the_lock_of_tempfile_which_a_fork_would_leave_held(agent, monkeypatch):
    code = """if True:
        import ebb, sys, tempfile, threading
        def gettempdir():
            print(threading.current_thread().name)
            return sys.argv[2]
        tempfile.gettempdir = gettempdir
        with ebb.Client(sys.argv[1]) as client:
            client.wait_for_agent(20)
    """
    command = [sys.executable, "-c", code, agent.address, os.environ["EBB_SPOOL"]]
    monkeypatch.delenv("EBB_SPOOL")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        agent.accept()
        assert process.stdout.read() == b"MainThread\n"


def test_a_handler_that_raises_after_any_call_hangs_nothing_and_is_not_swallowed(agent, client, monkeypatch):
    monkeypatch.setattr(ebb._session, "SILENCE", 10 * PATIENCE)

    def interrupted(at):
        returns = itertools.count()

        def ring(frame, event, _):
            if event == "c_return" and frame.f_globals["__name__"].startswith("ebb.") and next(returns) == at:
                raise TimeoutError

        sys.setprofile(ring)
        try:
            client.do(ebb.Request(endpoint="other"), str, {})
        except TimeoutError:
            return True
        finally:
            sys.setprofile(None)
        assert next(returns) <= at, "it was swallowed"
        return False

    for at in itertools.count():
        session = client._session
        if not interrupted(at):
            break
        assert not (session.alive and session.listeners), "a request stays open"
        if not session.alive:
            agent.accept()
            while client._session is session:
                time.sleep(0.001)
        client.do(ebb.Request(endpoint="next"), str, {})
        while b"next" not in agent.expect(_wire.BEGIN)[1]._data:
            pass
        agent.result(0, "")


def test_cancelling_a_held_request_cancels_its_plan_once_its_read_has_ended(agent, meanwhile):
    client, steps = ebb.aio.Client(agent.address), []

    async def main():
        reading, may_end, over = asyncio.Event(), asyncio.Event(), asyncio.Event()

        async def plan():
            try:
                async with ebb.aio.read("features"):
                    reading.set()
                    await may_end.wait()
                    steps.append("read")
                await asyncio.sleep(PATIENCE)
                steps.append("went on")
            finally:
                over.set()

        await client.wait_for_agent(PATIENCE)
        request = asyncio.create_task(client.do(ebb.Request(), reading.wait, {"heavy": plan}))
        await asyncio.to_thread(lambda: (agent.start_plan(), agent.expect(_wire.DONE)))
        request.cancel()
        _, f = await asyncio.to_thread(agent.expect, _wire.END)
        assert (f.integer(), f.integer()) == (_wire.SERVED_BASELINE, 0)
        may_end.set()
        await over.wait()

    for _ in range(2):  # Each loop has its own session.
        meanwhile(agent.accept)
        asyncio.run(main())
    assert steps == ["read", "read"]


def test_the_connecting_task_ends_at_whatever_moment_it_is_cancelled(agent, monkeypatch):
    monkeypatch.delattr(asyncio, "wait_for")  # It loses a cancellation only before Python 3.12.
    agent.listener.close()

    async def main():
        for turns in range(15):
            task = ebb.aio.Client(agent.address)._keeper().task
            for _ in range(turns):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task], timeout=PATIENCE)
            assert task.cancelled()

    asyncio.run(main())


def test_asyncio_gives_up_a_connection_that_is_never_welcomed(agent, meanwhile, monkeypatch):
    def connect(keeper):
        monkeypatch.setattr(ebb.aio, "SILENCE", next(silences, PATIENCE))
        return connect_once(keeper)

    silences, connect_once = iter([0.01]), ebb.aio._Keeper._connect
    monkeypatch.setattr(ebb.aio._Keeper, "_connect", connect)
    meanwhile(lambda: (agent.sockets.append(agent.listener.accept()[0]), agent.accept()))
    assert asyncio.run(ebb.aio.Client(agent.address).wait_for_agent(PATIENCE))


def test_a_late_plans_cancellation_spares_a_task_that_baseline_shares(agent, meanwhile):
    async def main():
        client, may_end = ebb.aio.Client(agent.address), asyncio.Event()
        await client.wait_for_agent(PATIENCE)
        shared = asyncio.create_task(may_end.wait())

        async def plan():
            agent.result(await asyncio.wrap_future(request), "late")
            asyncio.get_running_loop().call_later(0.1, may_end.set)
            await shared
            await asyncio.Future()

        request = meanwhile(agent.start_plan)
        result = await client.do(ebb.Request(), lambda: shared, {"heavy": plan})
        assert (result.value, result.reason) == (True, "late")
        await asyncio.to_thread(agent.expect, _wire.RETURN)

    meanwhile(agent.accept)
    asyncio.run(main())


def test_a_draining_agent_sees_the_process_until_it_closes_though_its_loop_has_ended(agent, meanwhile):
    client = ebb.aio.Client(agent.address)
    meanwhile(agent.accept)
    assert asyncio.run(client.wait_for_agent(PATIENCE))
    assert not select.select([agent.conn], [], [], 0.05)[0]
    asyncio.run(client.close())
    assert agent.conn.recv(1) == b""


def test_a_plan_that_gives_up_on_a_queued_job_is_unfinished(agent, client, meanwhile):
    def plan():
        with concurrent.futures.ThreadPoolExecutor(1) as jobs:
            jobs.submit((given_up := threading.Event()).wait)
            job = jobs.submit(contextvars.copy_context().run, a_step_on_a_thread)
            with contextlib.suppress(concurrent.futures.TimeoutError):
                job.result(0)
            job.cancel()
            given_up.set()

    assert unfinished_steps(agent, client, meanwhile, plan)[0] == 1


def test_nothing_starts_a_thread_before_uwsgis_fork(agent, meanwhile, monkeypatch, spool):
    monkeypatch.setitem(sys.modules, "uwsgi", types.SimpleNamespace(worker_id=lambda: 0, masterpid=os.getpid))
    welcomed, earlier = meanwhile(agent.accept), set(threading.enumerate())
    client = ebb.Client(agent.address)
    assert client.wait_for_agent(PATIENCE)
    welcomed.result()
    agent.listener.close()
    assert do(client, str).reason == "no_agent"
    client.record("early", 1)
    assert set(threading.enumerate()) <= earlier
    assert ['"early"' in file.read_text() for file in spool.glob("*.outcomes")] == [True]
    client.close(0)


def test_a_mule_of_uwsgis_has_its_threads(agent, monkeypatch):
    monkeypatch.setitem(sys.modules, "uwsgi", types.SimpleNamespace(worker_id=lambda: 0, masterpid=os.getppid))
    with ebb.Client(agent.address):
        agent.accept()


def test_a_plan_that_ignores_a_job_of_its_loops_executor_is_unfinished(agent, meanwhile):
    async def plan():
        loop = asyncio.get_running_loop()
        await asyncio.wait([loop.run_in_executor(None, contextvars.copy_context().run, a_step_on_a_thread)])

    def play():
        request = agent.start_plan()
        _, returned = agent.expect(_wire.RETURN)
        agent.result(request, "failed")
        return returned.integer()

    async def main():
        async with ebb.aio.Client(agent.address) as client:
            await asyncio.to_thread(agent.accept)
            await client.wait_for_agent(PATIENCE)
            played = meanwhile(play)
            await client.do(ebb.Request(), lambda: asyncio.wrap_future(played), {"heavy": plan})
            return played.result()

    assert asyncio.run(main()) == 1
