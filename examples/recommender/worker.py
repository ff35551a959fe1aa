"""One process of the front end, with its users. It prints a line of JSON for each reply.

usage: worker.py LIGHT_ADDRESS REDIS_URL SEED SECONDS RATE SIDE_CALL_SECONDS
"""

import asyncio
import gc
import json
import random
import sys
import time

import numpy as np

from feed import FrontEnd

WARM_UP = 1.0  # seconds whose replies are not printed


async def main(light: str, redis_url: str, seed: float, seconds: float, rate: float, side_call: float) -> None:
    front, dice = FrontEnd(light, redis_url), random.Random(seed)
    will_click = set(map(tuple, np.load("index.npz")["future"].tolist()))
    replies: list[tuple[float, str, str, bool]] = []
    gc.freeze()

    async def visit(user: int, due: float, side_call: float) -> None:
        result = await front.serve(user, due, side_call)
        took, feed = time.monotonic() - due, result.value
        front.ebb.record(result.token, sum((user, item) in will_click for item in feed.items.tolist()))
        if due > began + WARM_UP:
            mixed = feed.scored_by != {"heavy" if result.label == "enhanced" else "light"}
            replies.append((took, result.reason, result.plan, mixed))

    # Users come when they are due, however slow the service is. A request that fails ends the process.
    async with front.ebb, front.store, asyncio.TaskGroup() as visits:
        began = due = time.monotonic()
        while (due := due + dice.expovariate(rate)) < began + WARM_UP + seconds:
            await asyncio.sleep(due - time.monotonic())
            visits.create_task(visit(dice.randrange(len(front.users)), due, side_call * dice.lognormvariate(0, 0.5)))
    for reply in replies:
        print(json.dumps(reply))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], sys.argv[2], *map(float, sys.argv[3:])))
