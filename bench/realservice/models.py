"""Baseline's two steps: retrieval with FAISS, and a light ranker with LightGBM."""

from collections.abc import Callable

import faiss
import lightgbm
import numpy as np
from numpy.typing import NDArray

type Floats = NDArray[np.float32]

ITEMS, USERS, DIMENSIONS = 200_000, 600, 64
CANDIDATES, PROBES = 150, 20  # for a user of size 1
DEEPER, FEED = 3, 10

faiss.omp_set_num_threads(1)


def rows(user: Floats, features: Floats) -> Floats:
    """Returns the light ranker's input."""
    return np.hstack([features[:, :DIMENSIONS] @ user[:, None], features[:, DIMENSIONS:]])


def best(ids: list[int], scores: Floats) -> list[int]:
    return [ids[i] for i in np.argsort(-scores, kind="stable")[:FEED]]


class Retrieval:
    def __init__(self) -> None:
        self.index = faiss.read_index("data/index.faiss")
        self.users: Floats = np.load("data/users.npy")
        self.sizes: NDArray[np.float64] = np.load("data/sizes.npy")

    def __call__(self, user: int, depth: int) -> list[int]:
        scale = float(self.sizes[user]) * depth
        params = faiss.SearchParametersIVF(nprobe=max(1, round(PROBES * scale)))
        _, found = self.index.search(self.users[user : user + 1], round(CANDIDATES * scale), params=params)
        ids: list[int] = found[0].tolist()
        return ids


class Ranking:
    def __init__(self, features_of: Callable[[list[int]], Floats]) -> None:
        self.features_of = features_of
        self.users: Floats = np.load("data/users.npy")
        self.model = lightgbm.Booster(model_file="data/light.txt")

    def __call__(self, user: int, ids: list[int]) -> list[int]:
        return best(ids, self.model.predict(rows(self.users[user], self.features_of(ids)), num_threads=1))
