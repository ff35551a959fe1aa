"""Trains retrieval and both rankers, and puts the items' features in Redis."""

import pickle
from pathlib import Path

import numpy as np
import redis
from scipy.sparse import csr_array
from sklearn.decomposition import TruncatedSVD
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from data import Ints
from models import WIDTH, inputs

RETRIEVAL_FACTORS = 8
MOST_EXAMPLES = 30_000


def train(likes: Ints, store: redis.Redis, folder: Path) -> None:
    """Half of the likes are history, a tenth train the rankers, and the rest are what users will click."""
    random = np.random.default_rng(2)
    shape = tuple(likes.max(axis=0) + 1)
    history, examples, future = np.split(random.permutation(likes), [len(likes) // 2, len(likes) * 6 // 10])
    seen = csr_array((np.ones(len(history)), history.T), shape=shape)
    svd = TruncatedSVD(WIDTH - 1, random_state=0)
    users = np.column_stack([svd.fit_transform(seen), np.log1p(seen.sum(axis=1))]).astype(np.float32)
    items = np.column_stack([svd.components_.T, np.log1p(seen.sum(axis=0))]).astype(np.float32)

    liked = examples[:MOST_EXAMPLES]
    who, what = np.tile(liked[:, 0], 2), np.concatenate([liked[:, 1], random.integers(shape[1], size=len(liked))])
    heavy = MLPClassifier((256, 128), early_stopping=True, n_iter_no_change=2, random_state=0)
    for name, model in {"light": LogisticRegression(), "heavy": heavy}.items():
        ranker = make_pipeline(StandardScaler(), model)
        ranker.fit(inputs(name, users[who], items[what]), np.repeat([1, 0], len(liked)))
        (folder / f"{name}.pickle").write_bytes(pickle.dumps(ranker))

    store.mset({str(item): features.tobytes() for item, features in enumerate(items)})
    np.savez(folder / "index.npz", users=users, items=items[:, :RETRIEVAL_FACTORS], history=history, future=future)
