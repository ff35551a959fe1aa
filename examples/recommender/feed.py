"""The front end: it retrieves candidates, reads their features from Redis, and has them scored in several calls."""

import asyncio
from typing import NamedTuple

import ebb
import grpc
import numpy as np
import redis.asyncio
from scipy.sparse import csr_array

from data import Ints
from models import WIDTH, Floats, affinity
from ranker import RankerStub, messages, services

SHOWN, CANDIDATES, CALLS, DEPTH = 10, 120, 6, 4


class Feed(NamedTuple):
    items: Ints
    scored_by: set[str]


class FrontEnd:
    def __init__(self, light: str, redis_url: str) -> None:
        index = np.load("index.npz")
        self.users, self.items, history = index["users"], index["items"], index["history"]
        self.seen = csr_array((np.ones(len(history)), history.T), (len(self.users), len(self.items))).tolil().rows
        self.light = services.RankerStub(grpc.aio.insecure_channel(light))

        self.ebb = ebb.aio.Client()
        self.heavy = services.RankerStub(ebb.aio.stage("spare"))
        self.store = ebb.redis.store("features", lambda: redis.asyncio.Redis.from_url(redis_url, socket_timeout=5))
        self.plans_store = ebb.redis.for_plans(self.store)

    def retrieve(self, user: int, count: int) -> Ints:
        """Returns the best items that the user has not seen, best first."""
        rough = self.items @ self.users[user, : self.items.shape[1]]
        rough[self.seen[user]] = -np.inf
        best = np.argpartition(-rough, min(count, len(rough) - 1))[:count]
        return best[np.argsort(-rough[best])]

    async def features(self, store: redis.asyncio.Redis, items: Ints) -> Floats:
        return np.frombuffer(b"".join(await store.mget(items.tolist())), np.float32).reshape(-1, WIDTH)

    async def rank(self, model: RankerStub, user: int, items: Ints, features: Floats) -> Feed:
        who, batches = self.users[user].tobytes(), np.array_split(features, CALLS)
        calls = [model.Score(messages.Candidates(user=who, items=batch.tobytes()), timeout=5) for batch in batches]
        answers = await asyncio.gather(*calls)
        scores = np.frombuffer(b"".join(answer.values for answer in answers), np.float32)
        return Feed(items[np.argsort(-scores)[:SHOWN]], {answer.model for answer in answers})

    async def serve(self, user: int, arrived: float, side_call: float) -> ebb.Result[Feed]:
        """side_call is the time of a call that runs beside the ranking, as one for ads would. It is only a wait."""
        items = self.retrieve(user, CANDIDATES)
        read_by_baseline: asyncio.Future[Floats] = asyncio.Future()

        async def light() -> Feed:
            read_by_baseline.set_result(await self.features(self.store, items))
            return await self.rank(self.light, user, items, read_by_baseline.result())

        async def baseline() -> Feed:
            feed, _ = await asyncio.gather(light(), asyncio.sleep(side_call))
            return feed

        async def heavy() -> Feed:
            # The shield keeps a cancelled plan from cancelling what baseline is yet to set.
            return await self.rank(self.heavy, user, items, await asyncio.shield(read_by_baseline))

        async def deep() -> Feed:
            features = [await asyncio.shield(read_by_baseline)]
            more = np.setdiff1d(self.retrieve(user, DEPTH * CANDIDATES), items)
            parts = np.array_split(more, DEPTH - 1)
            features += [await self.features(self.plans_store, part) for part in parts if len(part)]
            with ebb.local("front"):
                rows = np.concatenate(features)
                best = np.argsort(-affinity(self.users[user], rows))[:CANDIDATES]
            return await self.rank(self.heavy, user, np.concatenate([items, more])[best], rows[best])

        request = ebb.Request(endpoint="home", user=user, start=arrived, hints={"heavy": 0.2, "deep": 0.5})
        return await self.ebb.do(request, baseline, {"heavy": heavy, "deep": deep})
