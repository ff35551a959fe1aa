"""Single flights on threads: one read, whose result or error goes to every request that waits for it."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import queue
import threading
import time

import pytest
from conftest import PATIENCE
from test_client import a_read_on_a_thread, do
from test_outcomes import until

import ebb
from ebb import _wire


class EventFlight:
    """Is the part of a Future that a single flight needs."""

    def __init__(self):
        self._done, self._error = threading.Event(), None
        self._condition = self._done._cond

    def set_result(self, value):
        self._value = value
        self._done.set()

    def set_exception(self, error):
        self._error = error
        self._done.set()

    def result(self, timeout):
        assert self._done.wait(timeout)
        if self._error:
            raise self._error
        return self._value


def lead(flight, fill):
    try:
        flight.set_result(fill())
    except ebb.PlanError as error:
        flight.set_exception(error)


def until_joined(flight):
    until(lambda: flight._condition._waiters)


def refuse(agent):
    agent.send(_wire.REPLY, agent.expect(_wire.WORK)[0], 8, "busy", b"")


@pytest.mark.parametrize("new_flight", [concurrent.futures.Future, EventFlight])
@pytest.mark.parametrize("turn", ["is refused", "is late", "is asked too late"])
def test_a_read_that_baseline_waits_for_is_made_without_its_turn(agent, client, meanwhile, new_flight, turn):
    flights, joined = queue.SimpleQueue(), threading.Event()

    def fill():
        while turn == "is asked too late" and ebb.time_left():
            time.sleep(0.001)
        ebb.pause()
        return a_read_on_a_thread()

    def plan():
        flights.put(flight := new_flight())
        until_joined(flight)
        joined.set()
        lead(flight, fill)

    agent.gives_turns = False
    result = meanwhile(do, client, plan, lambda: flights.get(timeout=PATIENCE).result(PATIENCE))
    request = agent.start_plan(cutoff=10 * PATIENCE, max_wait=0.001)
    assert joined.wait(PATIENCE)
    if turn == "is refused":
        refuse(agent)
    else:
        if turn == "is late":
            agent.expect(_wire.WORK)
        agent.result(request, "late")
    assert result.result().value == "features"
    assert agent.expect(_wire.RETURN)[1].integer() == 1, "the plan fails instead"


@pytest.mark.parametrize("gives_up", [False, True])
def test_a_read_is_made_without_its_turn_while_baseline_awaits_it_on_a_loop(agent, client, meanwhile, gives_up):
    flights, joined, made = queue.SimpleQueue(), threading.Event(), []

    def plan():
        flights.put(flight := concurrent.futures.Future())
        flight.set_running_or_notify_cancel()
        assert joined.wait(PATIENCE)
        lead(flight, lambda: made.append(a_read_on_a_thread()))

    async def baseline():
        wrapper = asyncio.wrap_future(flights.get(timeout=PATIENCE))
        if gives_up:
            wrapper.cancel()
            await asyncio.sleep(0)
        joined.set()
        return gives_up or await wrapper

    agent.gives_turns = False
    result = meanwhile(do, client, plan, lambda: asyncio.run(baseline()))
    request = agent.start_plan()
    refuse(agent)
    assert agent.expect(_wire.RETURN)[1].integer() == 1
    agent.result(request, "failed")
    result.result()
    assert made == ([] if gives_up else ["features"])


def test_a_plan_whose_shared_reads_keep_going_without_a_turn_rests(agent, client, meanwhile):
    flights = queue.SimpleQueue()

    def plan():
        flights.put(flight := concurrent.futures.Future())
        until_joined(flight)
        lead(flight, a_read_on_a_thread)

    agent.gives_turns = False
    for _ in range(5):
        result = meanwhile(do, client, plan, lambda: flights.get(timeout=PATIENCE).result(PATIENCE))
        request = agent.start_plan()
        refuse(agent)
        agent.expect(_wire.RETURN)
        agent.result(request, "failed", patience=PATIENCE)
        assert result.result().value == "features"
    meanwhile(do, client, plan)
    request = agent.start_plan()
    returned = agent.expect(_wire.RETURN)[1]
    agent.result(request, "failed")
    assert (returned.integer(), "resting" in returned.text()) == (0, True)


@pytest.mark.parametrize("waiter", ["a thread outside any request", "a baseline that has given up"])
def test_a_refused_read_that_no_baseline_waits_for_is_not_made(agent, client, meanwhile, waiter):
    flights, given_up, made = queue.SimpleQueue(), threading.Event(), []

    def plan():
        flights.put(flight := concurrent.futures.Future())
        if waiter == "a thread outside any request":
            meanwhile(flight.result, PATIENCE)
            until_joined(flight)
        given_up.wait()
        lead(flight, lambda: made.append(a_read_on_a_thread()))

    def baseline():
        with contextlib.suppress(concurrent.futures.TimeoutError):
            flights.get(timeout=PATIENCE).result(0)
        given_up.set()

    agent.gives_turns = False
    meanwhile(do, client, plan, baseline)
    request = agent.start_plan()
    refuse(agent)
    agent.expect(_wire.RETURN)
    agent.result(request, "failed")
    assert not made


@pytest.mark.parametrize(
    "wait", [concurrent.futures.wait, lambda jobs, timeout: next(concurrent.futures.as_completed(jobs, timeout))]
)
def test_a_jobs_read_is_made_for_a_baseline_that_waits_on_several(agent, client, meanwhile, wait):
    flights = queue.SimpleQueue()

    def fill():
        flights.put(job := jobs.get(timeout=PATIENCE))
        until(lambda: any(waiter.event._cond._waiters for waiter in job._waiters))
        return a_read_on_a_thread()

    def plan():
        jobs.put(job := pool.submit(contextvars.copy_context().run, fill))
        job.result()

    def baseline():
        wait([job := flights.get(timeout=PATIENCE)], PATIENCE)
        return job.result()

    agent.gives_turns, jobs = False, queue.SimpleQueue()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        result = meanwhile(do, client, plan, baseline)
        request = agent.start_plan()
        refuse(agent)
        agent.expect(_wire.RETURN)
        agent.result(request, "failed", patience=PATIENCE)
        assert result.result().value == "features"


def test_a_plans_own_read_is_made_for_a_baseline_whose_job_needs_it(agent, client, meanwhile):
    flights = queue.SimpleQueue()

    def plan():
        read = concurrent.futures.Future()
        flights.put(job := pool.submit(read.result, PATIENCE))
        until_joined(job)
        lead(read, a_read_on_a_thread)

    agent.gives_turns = False
    with concurrent.futures.ThreadPoolExecutor() as pool:
        result = meanwhile(do, client, plan, lambda: flights.get(timeout=PATIENCE).result(PATIENCE))
        request = agent.start_plan()
        refuse(agent)
        agent.expect(_wire.RETURN)
        agent.result(request, "failed", patience=PATIENCE)
        assert result.result().value == "features"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-unwanted-plan-reads-on.md")
def test_a_plans_own_read_is_not_made_for_a_baseline_that_waits_for_its_job(agent, client, meanwhile):
    flights, filled, made = queue.SimpleQueue(), threading.Event(), []

    def plan():
        flights.put(job := pool.submit(contextvars.Context().run, filled.wait, PATIENCE))
        until_joined(job)
        try:
            made.append(a_read_on_a_thread())
        finally:
            filled.set()

    agent.gives_turns = False
    with concurrent.futures.ThreadPoolExecutor() as pool:
        meanwhile(do, client, plan, lambda: flights.get(timeout=PATIENCE).result(PATIENCE))
        request = agent.start_plan()
        refuse(agent)
        assert filled.wait(PATIENCE)
        agent.result(request, "failed")
    assert not made
