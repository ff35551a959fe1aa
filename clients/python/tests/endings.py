"""The Python client's service for cmd/ebb/endings_test.go, which describes it.

usage: endings.py threads|asyncio
"""

import asyncio
import os
import sys

import ebb


def serve(client: ebb.Client | ebb.aio.Client) -> None:
    for line in sys.stdin:
        token, value, *at_once = line.split()
        client.record(token, float(value))
        if at_once:
            os._exit(0)
        print(flush=True)


async def serve_in_a_loop() -> None:
    await (client := ebb.aio.Client()).wait_for_agent(0.05)
    await asyncio.to_thread(serve, client)


if __name__ == "__main__":
    serve(ebb.Client()) if sys.argv[1] == "threads" else asyncio.run(serve_in_a_loop())
