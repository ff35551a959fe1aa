"""Finds the single flight that a thread is leading: one read, whose result or error other threads may wait for."""

import opcode
import threading
from concurrent.futures import Future

from ._jobs import frames

# The instruction of an `except` clause, since Python 3.11 and before.
_EXCEPT = opcode.opmap.get("CHECK_EXC_MATCH") or opcode.opmap["JUMP_IF_NOT_EXC_MATCH"]


def being_led() -> list[threading.Condition]:
    """Returns what others would wait on: each future or event that a caller who catches errors has yet to set."""
    found = []
    for frame in frames():
        module = str(frame.f_globals.get("__name__"))
        if _EXCEPT in frame.f_code.co_code[::2] and not module.startswith(("ebb.", "asyncio.")):
            held = [each for local in list(frame.f_locals.values()) for each in _with_fields(local)]
            found += [condition for each in held if (condition := _unset(each))]
    return found


def has_waiters(flights: list[threading.Condition]) -> bool:
    return any(vars(flight)["_waiters"] for flight in flights)


def _with_fields(value: object) -> list[object]:
    """Runs none of the value's own code, since it may be a lazy proxy."""
    try:
        return [value, *object.__getattribute__(value, "__dict__").values()]
    except (AttributeError, TypeError):
        return [value]


def _unset(value: object) -> threading.Condition | None:
    condition: threading.Condition | None = None
    if issubclass(type(value), Future) and vars(value)["_state"] == "PENDING":  # An executor's own is running.
        condition = vars(value)["_condition"]
    elif issubclass(type(value), threading.Event) and not vars(value)["_flag"]:
        condition = vars(value)["_cond"]
    return condition
