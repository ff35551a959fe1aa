"""One outcome, as it is sent and as it is saved. clients/PROTOCOL.md defines both."""

import json
import math
import re
import time
from collections.abc import Iterator
from typing import NamedTuple

_NAME = re.compile("[a-z][a-z0-9_]{0,63}")
# The files of 0.4 have no times, and some have spaces. A row of spaces was an outcome that has been answered.
_SAVED = re.compile(
    rb'  +|(?:^(\d{1,18}) )?(\{"token": ?"[ !#-\[\]-~]*(?:\\(?:["\\bfnrt]|u[0-9a-f]{4})[ !#-\[\]-~]*)*", ?'
    rb'(?:"outcome"|"name": ?"\w+", ?"value"):) ?(-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][-+]?\d+)?)\}',
    re.MULTILINE,
)


class Outcome(NamedTuple):
    microseconds: int
    """When it was recorded, by the wall clock."""
    key: bytes
    """Its JSON up to the value, which is the same for all values of one token and name."""
    value: bytes

    def json(self) -> bytes:
        return b"%b%b}" % (self.key, self.value)

    def line(self) -> bytes:
        return b"%d %b%b}\n" % self


def make(token: str, value: float, name: str | None) -> Outcome:
    if not isinstance(token, str) or len(token) > 2048:
        raise ValueError(f"ebb: a token is a reply's own string, not {token!r:.80}")
    if not math.isfinite(value):
        raise ValueError(f"ebb: an outcome must be a finite number, not {value}")
    if name and not _NAME.fullmatch(name):
        raise ValueError(f"ebb: an outcome's name must match {_NAME.pattern}, unlike {name!r:.80}")
    field = f'"name":{json.dumps(name)},"value"' if name else '"outcome"'
    return Outcome(time.time_ns() // 1000, f'{{"token":{json.dumps(token)},{field}:'.encode(), b"%r" % float(value))


def parse(saved: bytes) -> Iterator[tuple[slice, Outcome]]:
    """Gives each outcome with its place. It skips whatever is not whole, such as a line that a kill has cut."""
    for match in _SAVED.finditer(saved):
        when, key, value = match.groups()
        if key:
            outcome = Outcome(int(when), key, value) if when else Outcome(0, key.replace(b" ", b""), value)
            yield slice(*match.span()), outcome
