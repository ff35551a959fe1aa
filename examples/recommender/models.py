"""What the two ranking models are given."""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]
WIDTH = 33  # A user's or an item's features are 32 factors, and the log of its number of likes.


def affinity(users: Floats, items: Floats) -> Floats:
    return (users[..., :-1] * items[..., :-1]).sum(axis=-1, dtype=np.float32)


def inputs(model: str, users: Floats, items: Floats) -> Floats:
    """Returns a row for each pair of a user and an item. The light model sees only the first half of the factors."""
    products = users[:, :-1] * items[:, :-1]
    if model == "light":
        return np.column_stack([products[:, : WIDTH // 2], items[:, -1]])
    return np.column_stack([products, products.sum(axis=1), users[:, -1], items[:, -1]])
