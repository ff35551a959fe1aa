"""Finds the contexts that a thread or a job is given, also inside a wrapper. It runs none of the service's code."""

import asyncio
import functools
import gc
import threading
from collections.abc import Iterator, Sequence
from contextvars import Context
from types import CellType, FunctionType, MethodType
from typing import Any

_MOST_OBJECTS = 256
_LONGEST = 32  # A longer tuple or dict is data, and not arguments or attributes.
_NO_WRAPPERS = type, asyncio.Future, asyncio.Handle  # These two keep a context for their loop.


def contexts_in(*work: object) -> Iterator[Context]:
    """Looks through arguments and what callables have bound, nearest first. It enters no other object or global."""
    found, seen = list(work), set()
    for value in found:
        if type(value) is Context:
            yield value
        elif len(found) < _MOST_OBJECTS and id(value) not in seen:
            seen.add(id(value))
            found += _bound_by(value)[:_MOST_OBJECTS]


def _bound_by(value: Any) -> Sequence[object]:
    kind = type(value)
    if kind is FunctionType:
        return [*(value.__closure__ or ()), value.__defaults__, value.__kwdefaults__]
    if kind is MethodType:
        return [value.__func__, value.__self__, *_attributes(value.__self__)]
    if kind is functools._lru_cache_wrapper:  # It refers to all that it has cached.
        return [vars(value).get("__wrapped__")]
    if kind is tuple or kind is dict:
        return gc.get_referents(value) if len(value) <= _LONGEST else ()
    return _attributes(value) if kind is CellType or issubclass(kind, threading.Thread) or callable(value) else ()


def _attributes(value: object) -> Sequence[object]:
    kind = type(value)
    return () if issubclass(kind, _NO_WRAPPERS) or hasattr(kind, "__len__") else gc.get_referents(value)
