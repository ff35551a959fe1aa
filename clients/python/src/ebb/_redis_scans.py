"""Keeps each page of a plan's scan on the client that gave its cursor, which means nothing to another server."""

from collections import OrderedDict
from collections.abc import Callable
from weakref import WeakKeyDictionary

from ._plan import Run, current
from ._redis_again import Again, is_scan
from ._redis_reads import Method

_Givers = OrderedDict[tuple[str, ...], Method]  # the client of each cursor, by its command, key and value
_MOST_CURSORS = 10_000  # A batcher may keep its plan's context for ever.


class Scans:
    """`as_read` makes a read of a round trip and its fallback."""

    def __init__(self, in_baseline: Method, in_plan: Method, as_read: Callable[..., Method], is_async: bool) -> None:
        self._in_baseline, self._in_plan, self._as_read, self._is_async = in_baseline, in_plan, as_read, is_async
        self._givers: WeakKeyDictionary[Run, _Givers] = WeakKeyDictionary()

    def beside(self, other_commands: Method) -> Method:
        def execute_command(*args: object, **options: object) -> object:
            if (scope := current.get()) and len(args) > 1 and is_scan(args[0]):
                return self._page(self._givers.setdefault(scope.run, OrderedDict()), args, options)
            return other_commands(*args, **options)

        return execute_command

    def _page(self, givers: _Givers, args: tuple[object, ...], options: dict[str, object]) -> object:
        *scan, cursor = map(_text, args[: 2 if _text(args[0]).upper() == "SCAN" else 3])

        def send(client: Method) -> object:
            def note(answer: object) -> object:
                if isinstance(answer, tuple | list) and answer and _text(answer[0]) != "0":
                    givers[(*scan, _text(answer[0]))] = client
                    if len(givers) > _MOST_CURSORS:
                        givers.popitem(last=False)
                return answer

            async def noted() -> object:
                return note(await client(*args, **options))

            return noted() if self._is_async else note(client(*args, **options))

        def round_trip() -> object:
            return send(givers.get((*scan, cursor), self._in_plan if current.get() else self._in_baseline))

        def fallback() -> Again | None:
            is_first_on_plans = cursor == "0" and current.get()
            again = Again(args[:1], lambda: send(self._in_baseline), only_if_awaited=True)
            return again if is_first_on_plans else None

        return self._as_read(round_trip, fallback)()


def _text(word: object) -> str:
    return word.decode("latin-1") if isinstance(word, bytes) else str(word)
