"""Measures the CPU time that plans take from the interpreter, which baseline needs too. The agent rations it."""

import threading
import time
from collections.abc import Callable, Coroutine, Generator
from typing import Any, Protocol, TypeVar

T = TypeVar("T")


class Account(Protocol):
    def spend(self, nanoseconds: int) -> None: ...


class _Meter(threading.local):
    account: Account | None = None
    since = 0
    in_turn = False


_meter = _Meter()


def charge(account: Account) -> None:
    """Charges the thread's CPU time since it last charged the same account."""
    now = time.thread_time_ns()
    if _meter.account is account:
        account.spend(now - _meter.since)
    _meter.account, _meter.since = account, now


def mark(account: Account) -> None:
    """Is `charge`, unless the present turn of a task will be charged whole. Reading the clock is a system call."""
    if not _meter.in_turn:
        charge(account)


def in_turn() -> bool:
    """Reports whether a task of a plan is running."""
    return _meter.in_turn


def metered(account: Account, code: Callable[..., T], *args: object) -> T:
    """Runs one turn on an event loop."""
    outer = _meter.account, _meter.in_turn  # An eager task starts inside another's turn.
    charge(account)
    _meter.in_turn = True
    try:
        return code(*args)
    finally:
        charge(account)
        _meter.account, _meter.in_turn = outer


class Metered(Coroutine[Any, Any, T]):
    """A coroutine that charges each of its turns on the loop."""

    def __init__(self, code: Coroutine[Any, Any, T], account: Account) -> None:
        self._code, self._account = code, account

    def send(self, value: object) -> object:
        return metered(self._account, self._code.send, value)

    def throw(self, *error: object) -> object:
        return metered(self._account, self._code.throw, *error)

    def close(self) -> None:
        self._code.close()

    def __await__(self) -> Generator[Any, None, T]:
        return self._code.__await__()

    def __getattr__(self, name: str) -> object:
        """Debuggers and anyio look at a coroutine's frame."""
        return getattr(self._code, name)
