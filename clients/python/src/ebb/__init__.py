"""Ebb's client for threads. `ebb.aio` is the same for asyncio, and `ebb.redis` wraps redis-py."""

from . import aio, redis
from ._plan import local, time_left
from ._threads import Client, fan_out, http, pause, read, split, stage
from ._types import CallError, Explanation, PlanEnded, PlanError, Request, Result
from .outcomes import Outcomes, token_key

__all__ = [
    "CallError",
    "Client",
    "Explanation",
    "Outcomes",
    "PlanEnded",
    "PlanError",
    "Request",
    "Result",
    "aio",
    "fan_out",
    "http",
    "local",
    "pause",
    "read",
    "redis",
    "split",
    "stage",
    "time_left",
    "token_key",
]
