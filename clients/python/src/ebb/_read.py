"""One read of a store, for threads and for asyncio."""

import contextlib
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from ._hand import in_hand
from ._plan import Run, Scope, Turn, current
from ._types import PlanEnded, PlanError

_LONG_LIVED = 1.0  # seconds past the cutoff, after which what a plan has started can only be working for others


class BaselineReads:
    """How one baseline has read stores. Plans' reads are held to that."""

    def __init__(self) -> None:
        self.quickest: dict[str, int] = {}  # the nanoseconds of each store's quickest good read, or 0
        self.trips = 0  # the reads that began while no other was open
        self.open = 0


baseline_reads: ContextVar[BaselineReads | None] = ContextVar("ebb_reads", default=None)


@contextlib.contextmanager
def for_baseline(store: str) -> Iterator[None]:
    reads, began = baseline_reads.get() or BaselineReads(), time.monotonic_ns()
    reads.quickest.setdefault(store, 0)
    reads.trips += not reads.open
    reads.open += 1
    try:
        yield
    finally:
        reads.open -= 1
    took = time.monotonic_ns() - began
    reads.quickest[store] = min(reads.quickest[store] or took, took)


@contextlib.contextmanager
def borrowing(run: Run, why: str) -> Iterator[None]:
    """Goes around a plan's call on baseline's client. It fails the plan, and no other starts meanwhile."""
    if not run.borrowed:
        run.borrowed = True
        run.blame(PlanError(why))
        run.ration.spend(why)
    loan = run.session.next_id()
    run.reads.add(loan)
    run.ration.loans[loan] = why
    try:
        yield
    finally:
        del run.ration.loans[loan]
        run.reads.discard(loan)
        run.interrupt_if_due()


class OwnRead(contextlib.ExitStack):
    """A read on the plans' own client. Enter it, wait for the exchange of the turn that `ask` gives, and `begin`."""

    def __init__(self, scope: Scope, store: str, wake: Callable[[], object]) -> None:
        super().__init__()
        self._scope, self._store, self._wake = scope, store, wake
        self._turn: Turn | None = None

    def ask(self) -> Turn | None:
        self._turn = self.enter_context(self._scope.turn(self._store, self._wake))
        return self._turn

    def begin(self) -> None:
        if self._turn:
            self._turn.take()


class Read(OwnRead):
    """A read on a client that Ebb cannot see, which may go without a turn.

    Work that baseline may share gets no error of Ebb's, and waits only until baseline joins it.
    If it reads with no turn, its plan fails instead.
    """

    def __init__(self, scope: Scope, store: str, wake: Callable[[], object]) -> None:
        super().__init__(scope, store, wake)
        self._hand = in_hand.get(scope.hand)

    def ask(self) -> Turn | None:
        run, hand = self._scope.run, self._hand
        if hand.baseline_waits():
            return None
        try:
            super().ask()
        except PlanEnded:
            if not self._scope.may_serve_baseline():
                raise
        run.on_join.add(self._wake_for_baseline)
        self.callback(run.on_join.discard, self._wake_for_baseline)
        return self._turn

    def _wake_for_baseline(self) -> None:
        if self._hand.baseline_waits():
            self._wake()

    def begin(self) -> None:
        try:
            super().begin()
        except PlanError as cause:
            why = f"ebb: a read that baseline may share had no turn, and was made without one: {cause}"
            error = PlanError(why) if self._hand.may_be_shared() else cause
            self.__exit__(type(error), error, error.__traceback__)
            if error is cause and not self._hand.may_be_shared():  # Other threads ran while the agent was told.
                raise
            if not self._hand.baseline_waits():
                self._scope.run.ration.spend()
        if self._hand.baseline_waits():
            self._leave_the_plan()
        elif time.monotonic() > (run := self._scope.run).cutoff + _LONG_LIVED:
            if not run.outlived:
                run.outlived = True
                run.ration.spend()
            if self._hand.may_be_a_batcher():
                self._leave_the_plan()

    def _leave_the_plan(self) -> None:
        """The read is then baseline's own."""
        outside = current.set(None)

        @self.callback
        def return_to_the_plan() -> None:
            with contextlib.suppress(ValueError):  # A coroutine that is collected has left its context.
                current.reset(outside)
