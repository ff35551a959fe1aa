"""The frames of the agent's protocol, which clients/PROTOCOL.md defines."""

import contextlib
import enum
import functools
import math
import operator
import os
import struct
import traceback
import uuid
from collections.abc import Collection, Mapping
from typing import Any
from urllib.parse import urlsplit

from ._types import Request

BEGIN, DONE, END, CALL, SPLIT, WORK, WORKED, RETURN, LOAD, SPENT, RESTED = range(1, 12)
HOLD, RUN, RESULT, PART, REPLY, TRAIL = range(65, 71)
SERVED_BASELINE, SERVED_PLAN, BASELINE_FAILED = range(3)
STORE_READ, LOCAL_STAGE = range(2)
_NUMBER, _CATEGORY = range(2)

MAX_FRAME = 32 << 20
HEAD = struct.Struct("<IBq")  # the length counts from the id on
_LENGTH = struct.Struct("<I")
_INT = struct.Struct("<q")
_FLOAT = struct.Struct("<d")
_BEGIN = struct.Struct("<qqdq")
_END = struct.Struct("<qqqq")
_EMPTY = _LENGTH.pack(0)
_NO_READS = _EMPTY + _INT.pack(0) + _EMPTY

GREETING = b"GET /v1/session HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: ebb/1\r\n\r\n"

integer, length = _INT.pack, _LENGTH.pack


class Address:
    """Where the agent listens."""

    def __init__(self, stated: str | None) -> None:
        self.text = (stated or os.environ.get("EBB_AGENT") or "127.0.0.1:7440").strip()
        parts = urlsplit("//" + self.text)
        if not parts.hostname or not parts.port:
            raise ValueError(f"ebb: the agent's address must be HOST:PORT, not {self.text!r}")
        self.host, self.port = parts.hostname, parts.port


def check_welcome(answer: bytes) -> None:
    if not answer.startswith(b"HTTP/1.1 101 ") or not answer.endswith(b"\r\n\r\n"):
        raise ConnectionError(f"it does not speak ebb/1, and answered {answer[:80]!r}")


def frame(kind: int, ident: int, body: bytes = b"") -> bytes:
    return HEAD.pack(len(body) + 8, kind, ident) + body


def long_frame(kind: int, ident: int, fields: list[bytes]) -> bytes:
    """Copies its fields only once."""
    return b"".join([HEAD.pack(sum(map(len, fields)) + 8, kind, ident), *fields])


def blob(data: bytes) -> bytes:
    return _LENGTH.pack(len(data)) + data


def name_of(value: object) -> str:
    """A string or an integer stands for what it equals, though as a member of an Enum it prints as something else."""
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, (bytes, bytearray)):  # As Redis and ASGI give them.
        return value.decode("utf-8", "backslashreplace")
    if isinstance(value, int) and isinstance(value, enum.Enum):
        return int.__repr__(value)
    return "" if value is None else str(value)


def plain_name(field: str, value: Any, errors: str = "strict") -> str:
    """Refuses what prints as something else than it stands for, and so would escape its limits or the holdout."""
    if value is None or isinstance(value, (str, uuid.UUID)):
        return name_of(value)
    with contextlib.suppress(TypeError, UnicodeError):
        if isinstance(value, (bytes, bytearray)):
            return value.decode("utf-8", errors)
        if not isinstance(value, bool):
            return str(int(operator.index(value)))
    wanted = "a str, an int, a UUID or UTF-8 bytes"
    raise TypeError(f"ebb: Request.{field} must be {wanted}, and not this {type(value).__name__}")


def _key(field: str, value: object) -> str:
    """A user or a shard may be any bytes."""
    return plain_name(field, value, "backslashreplace")


def text(value: object) -> bytes:
    data = name_of(value).encode("utf-8", "backslashreplace")
    return _LENGTH.pack(len(data)) + data


def items(encoded: Collection[bytes]) -> bytes:
    return _LENGTH.pack(len(encoded)) + b"".join(encoded)


def texts(values: Collection[object]) -> bytes:
    return items([text(value) for value in values]) if len(values) else _EMPTY


# The names of plans and shards are mostly the same from one request to the next.
_name = functools.lru_cache(256)(text)


@functools.lru_cache(256)
def _names(*values: object) -> bytes:
    return texts(values)


@functools.lru_cache(256, typed=True)
def _shards(*values: object) -> bytes:
    return texts([_key("shards", each) for each in values])


def _limited(field: str, value: object) -> bytes:
    """Lets the agent see, and refuse, a name that was read in the wrong encoding."""
    return blob(plain_name(field, value).encode("utf-8", "surrogatepass"))


def failure(error: BaseException | None) -> bytes:
    return _EMPTY if error is None else text("".join(traceback.format_exception_only(error)).strip()[:1000])


def _feature(name: str, value: float | str | None) -> bytes:
    if isinstance(value, str):
        return _name(name) + _INT.pack(_CATEGORY) + text(value)
    return _name(name) + _INT.pack(_NUMBER) + _FLOAT.pack(math.nan if value is None else value)


def begin(ident: int, r: Request, age: float, plans: Collection[str], away: float = 0.0) -> bytes:
    if not -1 < age < 86400:
        raise ValueError("ebb: Request.start must come from time.monotonic()")
    if isinstance(r.shards, (str, bytes, bytearray)):
        raise TypeError("ebb: Request.shards must be a list, and not a string")
    deadline = 0 if r.deadline is None else max(int(min(r.deadline, 1e9) * 1e9), 1)
    hints = items([_name(plan) + _FLOAT.pack(value) for plan, value in r.hints.items()]) if r.hints else _EMPTY
    features = items([_feature(*each) for each in r.features.items()]) if r.features else _EMPTY
    numbers = _BEGIN.pack(int(age * 1e9), deadline, r.size, bool(r.exclude))
    endpoint, segment = _limited("endpoint", r.endpoint), _limited("segment", r.segment)
    names = endpoint, text(_key("user", r.user)), segment, text(_key("shard", r.shard))
    body = b"".join((numbers, *names, _names(*plans), _shards(*r.shards), hints, text(r.traceparent), features))
    body += _INT.pack(int(away * 1e9))
    if len(body) > 1 << 20:
        raise ValueError("ebb: the Request's fields are over 1 MiB")
    return frame(BEGIN, ident, body)


def end(
    ident: int, served: int, token_number: int, took: float, held: float, quickest: Mapping[str, int], trips: int = 0
) -> bytes:
    reads = _NO_READS
    if quickest:
        reads = texts(quickest) + integer(trips) + items([integer(each) for each in quickest.values()])
    return frame(END, ident, _END.pack(served, token_number, int(took * 1e9), int(held * 1e9)) + reads)


class Fields:
    """Takes a frame's fields in order."""

    __slots__ = ("_at", "_data")

    def __init__(self, data: bytearray, at: int) -> None:
        self._data, self._at = data, at

    def integer(self) -> int:
        value: int = _INT.unpack_from(self._data, self._at)[0]
        self._at += 8
        return value

    def number(self) -> float:
        value: float = _FLOAT.unpack_from(self._data, self._at)[0]
        self._at += 8
        return value

    def seconds(self) -> float:
        return self.integer() / 1e9

    def blob(self) -> bytearray:
        start = self._at + 4
        self._at = start + _LENGTH.unpack_from(self._data, self._at)[0]
        return self._data[start : self._at]

    def text(self) -> str:
        return self.blob().decode("utf-8", "replace")
