"""The messages and services of ranker.proto, which gRPC generates at import, and their types."""

from collections.abc import Awaitable
from typing import Protocol

import grpc

messages, services = grpc.protos_and_services("ranker.proto")


class Candidates(Protocol):
    user: bytes
    items: bytes


class Scores(Protocol):
    values: bytes
    model: str


class RankerStub(Protocol):
    def Score(self, request: Candidates, timeout: float) -> Awaitable[Scores]: ...
