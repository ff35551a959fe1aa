"""One read of a store, for threads and for asyncio."""

import contextlib
from collections.abc import Callable

from ._hand import in_hand
from ._plan import Scope, Turn, current
from ._types import PlanEnded, PlanError


class Read(contextlib.ExitStack):
    """Enter it, wait for the exchange of the turn that `ask` gives, if any, and call `begin`.

    Work that baseline may share gets no error of Ebb's, and waits only until baseline joins it.
    If it reads with no turn, its plan fails instead.
    """

    def __init__(self, scope: Scope, store: str, wake: Callable[[], object]) -> None:
        super().__init__()
        self._scope, self._store, self._wake = scope, store, wake
        self._hand = in_hand.get(scope.hand)
        self._turn: Turn | None = None

    def ask(self) -> Turn | None:
        run, hand = self._scope.run, self._hand
        if hand.baseline_waits():
            return None
        try:
            self._turn = self.enter_context(self._scope.turn(self._store, self._wake))
        except PlanEnded:
            if not hand.may_be_shared() and not hand.is_background():
                raise
        run.on_join.add(self._wake_for_baseline)
        self.callback(run.on_join.discard, self._wake_for_baseline)
        return self._turn

    def _wake_for_baseline(self) -> None:
        if self._hand.baseline_waits():
            self._wake()

    def begin(self) -> None:
        if self._turn and not self._hand.may_be_shared():
            self._turn.take()
            return
        try:
            if self._turn:
                self._turn.take()
        except PlanError as cause:
            error = PlanError(f"ebb: a read that baseline may share had no turn, and was made without one: {cause}")
            self.__exit__(PlanError, error, None)
        outside = current.set(None)

        @self.callback
        def return_to_the_plan() -> None:
            with contextlib.suppress(ValueError):  # A coroutine that is collected has left its context.
                current.reset(outside)
