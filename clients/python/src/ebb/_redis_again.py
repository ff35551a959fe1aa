"""Sends work that baseline may share on baseline's client, once the plans' has failed it. No write runs twice."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

_READS_ONLY = """
    BITCOUNT BITPOS DUMP ECHO EXISTS EXPIRETIME GET GETBIT GETRANGE KEYS MGET PING PTTL STRLEN TTL TYPE
    BITFIELD_RO EVAL_RO EVALSHA_RO FCALL_RO GEORADIUS_RO GEORADIUSBYMEMBER_RO SORT_RO
    GEODIST GEOHASH GEOPOS GEOSEARCH HEXISTS HGET HGETALL HKEYS HLEN HMGET HRANDFIELD HSTRLEN HVALS
    LINDEX LLEN LPOS LRANGE PFCOUNT XLEN XRANGE XREVRANGE
    SCARD SDIFF SINTER SINTERCARD SISMEMBER SMEMBERS SMISMEMBER SRANDMEMBER SUNION
    ZCARD ZCOUNT ZDIFF ZINTER ZINTERCARD ZLEXCOUNT ZMSCORE ZRANDMEMBER ZRANGE ZRANGEBYLEX ZRANGEBYSCORE ZRANK
    ZREVRANGE ZREVRANGEBYLEX ZREVRANGEBYSCORE ZREVRANK ZSCORE ZUNION
    BF.EXISTS BF.MEXISTS FT.SEARCH JSON.GET JSON.MGET TS.GET TS.MGET TS.MRANGE TS.RANGE TS.REVRANGE VEMB VSIM
"""
_SCANS = frozenset({"SCAN", "HSCAN", "SSCAN", "ZSCAN"})  # Only a first page may go to another server.
_READS = frozenset(_READS_ONLY.split()) | _SCANS
_REPLICAS_REFUSALS = "BusyLoadingError", "MasterDownError", "ReadOnlyError"


def is_scan(command: object) -> bool:
    name = command.decode("latin-1") if isinstance(command, bytes) else command
    return isinstance(name, str) and name.upper() in _SCANS


@dataclass
class Contact:
    """What the plans' pools have done for one round trip."""

    gave_a_connection: bool = False
    had_none_to_give: bool = False


class Again(NamedTuple):
    """One round trip, as baseline's client would make it."""

    commands: Sequence[object]  # their names
    send: Callable[[], Any]  # It returns an awaitable under asyncio.
    only_if_awaited: bool = False  # by baseline, since more round trips must follow it there

    def is_safe(self, error: Exception, contact: Contact) -> bool:
        """Reports whether the commands only read, or none of them has run."""
        if contact.had_none_to_give and not contact.gave_a_connection:
            return True
        if type(error).__name__ in _REPLICAS_REFUSALS and (
            len(self.commands) == 1 or type(error.__cause__ or error.__context__).__name__ == "ExecAbortError"
        ):
            return True
        return all(isinstance(name, str) and name.upper() in _READS for name in self.commands)
