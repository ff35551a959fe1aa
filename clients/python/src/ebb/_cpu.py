"""Measures the CPU time that plans take from the interpreter, which baseline needs too. The agent rations it."""

import threading
from collections.abc import Callable
from typing import Protocol, TypeVar

from ._greenlets import cpu_time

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
    now = cpu_time()
    if _meter.account is account:
        account.spend(now - _meter.since)
    _meter.account, _meter.since = account, now


def stop() -> None:
    """Charges what the thread does next to nobody."""
    _meter.account = None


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
