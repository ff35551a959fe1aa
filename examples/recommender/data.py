"""Which users like which items: made up, or read from a file of ratings."""

import re
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.int64]
LIKED = 4  # the least rating that counts as a like


def made_up(users: int = 4000, items: int = 8000, genres: int = 30, likes_each: int = 120) -> Ints:
    """Returns rows of a user and an item. Each user likes three genres, and popular items more than others."""
    random = np.random.default_rng(1)
    genre_of, appeal = random.integers(genres, size=items), random.normal(size=items)
    rows = []
    for user in range(users):
        taste = 3.5 * np.isin(genre_of, random.choice(genres, 3)) + random.uniform(0, 1.5) * appeal
        liked = np.argpartition(-taste - random.gumbel(size=items), likes_each)[:likes_each]
        rows.append(np.column_stack([np.full(likes_each, user), liked]))
    return np.concatenate(rows)


def from_file(path: Path) -> Ints:
    """Reads lines that begin with a user, an item and a rating, as MovieLens and goodbooks-10k have them."""
    users: dict[str, int] = {}
    items: dict[str, int] = {}
    rows = []
    with path.open(encoding="utf-8-sig") as lines:
        for number, line in enumerate(lines, 1):
            try:
                user, item, rating, *_ = re.split(r"::|[,;\t]", line.replace('"', ""))
                if float(rating) >= LIKED:
                    rows.append((users.setdefault(user, len(users)), items.setdefault(item, len(items))))
            except ValueError:
                if number > 1 and line.strip():  # The first line may be a header.
                    raise ValueError(f"{path}:{number}: want a user, an item and a rating, not {line!r:.80}") from None
    if min(len(users), len(items)) < 100:
        raise ValueError(f"{path}: want at least 100 users and 100 items with a rating of {LIKED} or more")
    return np.unique(np.array(rows), axis=0)
