"""What the agent is told of the work that follows `do`, and of callers that leave."""

import asyncio
import contextlib
import struct
import time

from conftest import PATIENCE

import ebb
from ebb import _wire

REST = 0.05


def test_a_thread_says_how_long_it_was_away_from_do(agent, client, meanwhile):
    def serve():
        for _ in range(2):
            client.do(ebb.Request(endpoint="home"), lambda: "base", {})
            time.sleep(REST)

    meanwhile(serve)
    first, second = (struct.unpack("<q", agent.expect(_wire.BEGIN)[1]._data[-8:])[0] / 1e9 for _ in range(2))
    assert first == 0
    assert REST <= second < PATIENCE


async def connected(agent):
    client = ebb.aio.Client(agent.address)
    await asyncio.gather(asyncio.to_thread(agent.accept), client.wait_for_agent(PATIENCE))
    agent.result(0, "", patience=PATIENCE)
    await asyncio.sleep(REST)
    return client


def test_a_task_says_how_long_it_went_on_after_do(agent):
    async def baseline():
        request, _ = await asyncio.to_thread(agent.expect, _wire.BEGIN)
        agent.result(request, "late")

    async def handle(client):
        await client.do(ebb.Request(), baseline, {})
        await asyncio.sleep(REST)

    async def main():
        async with await connected(agent) as client:
            await asyncio.create_task(handle(client))
            return await asyncio.to_thread(agent.expect, _wire.RESTED)

    _, f = asyncio.run(main())
    assert f.text() == ""
    assert REST <= f.seconds() < PATIENCE


def test_a_task_that_is_cancelled_during_its_hold_says_that_no_reply_left(agent):
    async def main():
        async with await connected(agent) as client:
            told = asyncio.Event()
            task = asyncio.create_task(client.do(ebb.Request(), told.wait, {"heavy": asyncio.Event().wait}))
            await asyncio.to_thread(agent.start_plan)
            told.set()
            await asyncio.to_thread(agent.expect, _wire.DONE)
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
            return await asyncio.to_thread(agent.expect, _wire.END)

    _, f = asyncio.run(main())
    assert (f.integer(), f.integer()) == (_wire.SERVED_BASELINE, 0)
    assert f.seconds() > 0
    assert f.seconds() > 0, "it was held"
