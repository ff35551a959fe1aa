"""Serves one ranker over gRPC. It knows nothing of Ebb.

usage: model_server.py light|heavy ADDRESS
"""

import asyncio
import gc
import pickle
import sys
from pathlib import Path

import grpc
import numpy as np

from models import WIDTH, Floats, inputs
from ranker import Candidates, Scores, messages, services


class Ranker:
    """It scores calls in batches. The heavy model waits a millisecond for one to fill."""

    def __init__(self, name: str) -> None:
        self.name, self.model = name, pickle.loads(Path(f"{name}.pickle").read_bytes())
        self.batch: list[tuple[Floats, asyncio.Future[Floats]]] = []

    async def Score(self, request: Candidates, _: grpc.aio.ServicerContext) -> Scores:
        loop = asyncio.get_running_loop()
        items = np.frombuffer(request.items, np.float32).reshape(-1, WIDTH)
        users = np.broadcast_to(np.frombuffer(request.user, np.float32), items.shape)
        if not self.batch:
            loop.call_later(0.001 if self.name == "heavy" else 0, self.run_batch)
        scores = loop.create_future()
        self.batch.append((inputs(self.name, users, items), scores))
        answer: Scores = messages.Scores(values=(await asyncio.shield(scores)).tobytes(), model=self.name)
        return answer

    def run_batch(self) -> None:
        batch, self.batch = self.batch, []
        rest = self.model.predict_proba(np.concatenate([rows for rows, _ in batch]))[:, 1].astype(np.float32)
        for rows, scores in batch:
            scores.set_result(rest[: len(rows)])
            rest = rest[len(rows) :]


async def serve(name: str, address: str) -> None:
    server = grpc.aio.server()
    services.add_RankerServicer_to_server(Ranker(name), server)
    server.add_insecure_port(address)
    gc.freeze()  # Or a full collection would stall baseline once, and always in the same phase of the demo.
    await server.start()
    await server.wait_for_termination()


if __name__ == "__main__":
    asyncio.run(serve(*sys.argv[1:]))
