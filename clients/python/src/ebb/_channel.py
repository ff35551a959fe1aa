"""A stage as a channel for gRPC's generated stubs. It needs no import of gRPC."""

from collections.abc import Callable
from typing import Any, Generic, NoReturn, TypeVar

from ._plan import Metadata, call_body, scope_for
from ._types import PlanError


class Method:
    """A unary method of a stage. Its messages are of whatever types the stub's serializers are for."""

    def __init__(
        self, stage: str, name: str, encode: Callable[[Any], bytes] | None, decode: Callable[[bytes], Any] | None
    ) -> None:
        self._stage, self._name = stage, name
        self._encode: Callable[[Any], bytes] = encode or bytes
        self._decode: Callable[[bytes], Any] = decode or bytes

    def _body(self, request: object, metadata: Metadata | None) -> list[bytes]:
        with scope_for("a stage").step():
            return call_body(self._stage, self._name, metadata, self._encode(request))


M = TypeVar("M", bound=Method)


class Channel(Generic[M]):
    """It may be made once, and used by every request's plan."""

    def __init__(self, stage: str, method: type[M]) -> None:
        self._stage, self._method = stage, method

    def unary_unary(
        self,
        method: str,
        request_serializer: Callable[[Any], bytes] | None = None,
        response_deserializer: Callable[[bytes], Any] | None = None,
        _registered_method: bool = False,
    ) -> M:
        return self._method(self._stage, method, request_serializer, response_deserializer)

    def unary_stream(self, method: str, *_: object, **__: object) -> Callable[..., NoReturn]:
        """A stub asks for all its methods when it is made, so only calling a streaming one fails."""

        def refuse(*_: object, **__: object) -> NoReturn:
            with scope_for("a stage").step():
                raise PlanError(f"ebb: {method} is a stream, and a stage takes only unary calls")

        return refuse

    stream_unary = stream_stream = unary_stream
