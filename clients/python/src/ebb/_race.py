"""One request's part in the protocol. The agent decides; this only keeps its latest word, and the time."""

import contextvars
import logging
import struct
import time
from collections.abc import Callable, Mapping
from typing import Generic, NamedTuple, TypeVar

from . import _ration, _tasks, _waits, _wire
from ._plan import Run, Scope, current
from ._read import BaselineReads, baseline_reads
from ._session import Session
from ._types import Explanation, PlanError, Request, Result
from .outcomes._guest import log

T = TypeVar("T")  # a result
P = TypeVar("P")  # a plan's function


class _Word(NamedTuple):
    """What to reply with if no more is heard. It is replaced whole, so threads need no lock."""

    number: int
    reason: str
    plan: str = ""
    error: str = ""
    token: str = ""
    cutoff: float = 0.0  # zero once the word is final
    max_wait: float = 0.0
    why: tuple[float, float, float, tuple[str, ...]] = (0.0, 0.0, 0.0, ())  # an Explanation, from its cutoff on
    version: str = ""


_UNHEARD = _Word(0, "no_agent")


class Race(Generic[T, P]):
    """Call `begin`, and run baseline inside `with race:`. Then wait while `time_left()` is positive, and call `finish`.

    Call `abandon` in any case, since a signal's handler may raise at any point.
    """

    def __init__(self, request: Request, plans: Mapping[str, P]) -> None:
        now = time.monotonic()
        self._session: Session | None = None
        self._request, self._plans = request, plans
        self._word = _UNHEARD
        self._run: Run | None = None
        self._values: dict[Run, T] = {}
        self._error: BaseException | None = None
        self._reads = BaselineReads()
        self._over = self._told_done = False
        self._start = self._baseline_done = now
        self.wake: Callable[[], object] | None = None

    def begin(self, session: Session | None, returned: float | None = None) -> None:
        """`returned` is when the last call of a thread that blocks did so."""
        if current.get() is not None:  # Its time would pass for a real request's.
            self._word = _Word(0, "excluded")
        elif session is not None:
            self._begin(session, self._start, 0.0 if returned is None else self._start - returned)

    def _begin(self, session: Session, now: float, away: float) -> None:
        self._id = session.next_id()
        try:
            start = now if self._request.start is None else self._request.start
            self._endpoint = _wire.plain_name("endpoint", self._request.endpoint)
            self._plans = dict(self._plans)  # The caller may fill its own again for another request.
            frame = _wire.begin(self._id, self._request, now - start, self._plans, away)
        except (TypeError, ValueError, AttributeError, OverflowError, struct.error) as error:
            self._word, self._error = _Word(0, "excluded"), error
            _complain(error)
            return
        if session.responsive(now):
            self._session, self._start, self._context = session, min(start, now), contextvars.copy_context()
            session.listeners[self._id] = self
            session.send(frame)

    def launch(self, scope: Scope, plan: P, keep: Callable[[T], None]) -> None:
        """Starts the plan beside baseline, in a copy of the present context."""
        raise NotImplementedError

    def hear(self, kind: int, fields: _wire.Fields) -> None:
        number = self._word.number + 1
        if kind == _wire.RESULT:
            reason, plan, error, token = fields.text(), fields.text(), fields.text(), fields.text()
            cutoff, queued, chance, hosts = fields.seconds(), fields.seconds(), fields.number(), _hosts(fields)
            why = cutoff, chance, queued, hosts
            self._word = _Word(number, reason, plan, error, token, 0.0, 0.0, why, fields.text())
        elif kind == _wire.HOLD:
            cutoff, max_wait, plan, token = fields.seconds(), fields.seconds(), fields.text(), fields.text()
            self._word = _Word(number, "late", plan, "", token, cutoff, max_wait, (cutoff, fields.number(), 0.0, ()))
        else:
            if kind == _wire.RUN:
                self._start_plan(fields.integer(), fields.text())
            elif kind == _wire.TRAIL:
                self._word = self._word._replace(why=(*self._word.why[:2], fields.seconds(), _hosts(fields)))
            return
        self.lose()

    def lose(self) -> None:
        if self._run is not None and self._word.reason != "enhanced":
            self._run.cancel()
        if wake := self.wake:
            wake()

    def _start_plan(self, scope_id: int, name: str) -> None:
        assert self._session is not None
        run = self._run = Run(self._session, scope_id, self._start + self._word.cutoff, name)
        scope = Scope(run, scope_id)
        if self._over:
            run.cancel()
        try:
            run.check()
            run.ration.admit()
            _tasks.watch()
            _waits.watch()
            self._context.run(self.launch, scope, self._plans[name], lambda value: self._values.update({run: value}))
        except (PlanError, LookupError, RuntimeError, MemoryError) as error:  # such as a limit on threads
            scope.returned(error)

    def __enter__(self) -> None:
        self._outer = baseline_reads.set(self._reads)

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, *_: object) -> None:
        self._baseline_done = time.monotonic()
        if kind is not GeneratorExit:  # A coroutine that is collected has left its context.
            baseline_reads.reset(self._outer)
        if kind is not None:
            self._end(_wire.BASELINE_FAILED, 0)
            if self._session:
                _ration.stop_the_plan_behind(error)

    def time_left(self) -> float:
        """Returns how much longer the reply may wait for the agent."""
        session, word = self._session, self._word
        if session is None or (word.number and not word.cutoff):
            return 0.0
        session.receive()
        word = self._word
        if not session.alive:
            return 0.0
        if not word.number:
            return self._patience_left(session)
        until = self._start + word.cutoff
        if word.max_wait:
            until = min(until, self._baseline_done + word.max_wait)
        if until > time.monotonic() and not self._told_done:
            self._told_done = True
            session.send(_wire.frame(_wire.DONE, self._id))
        return until - time.monotonic()

    def _patience_left(self, session: Session) -> float:
        endpoint, deadline = self._endpoint, self._request.deadline
        patience = session.patience.get(endpoint, 0.0)
        left = self._start + patience - time.monotonic()
        if left <= 0 and self.wake:  # It has waited in vain, and the next request should not.
            session.patience.pop(endpoint, None)
        return left if deadline is None or deadline > patience else 0.0

    def finish(self, baseline: T) -> Result[T]:
        word, run, session = self._word, self._run, self._session
        # The ledger would not hear of a token whose agent has gone.
        result = Result(baseline, word.reason, word.plan, word.token if session and session.alive else "", self._error)
        result.explanation = Explanation(self._baseline_done - self._start, self._held(), *word.why)
        if word.reason == "enhanced" and run is not None:
            result.value, result.version = self._values[run], word.version
            self._end(_wire.SERVED_PLAN, word.number)
            return result
        if word.error:
            result.error = (run and run.error) or PlanError(word.error)
        self._end(_wire.SERVED_BASELINE, word.number)
        return result

    def _held(self) -> float:
        return time.monotonic() - self._baseline_done if self.wake else 0.0

    def abandon(self) -> None:
        """Ends a request that was interrupted. It does nothing after `finish`."""
        if self._session and self._id in self._session.listeners:
            self._end(_wire.SERVED_BASELINE, 0)

    def _end(self, served: int, token_number: int) -> None:
        self._over, session = True, self._session
        if session is None:
            return
        took, quickest, trips = self._baseline_done - self._start, self._reads.quickest.copy(), self._reads.trips
        session.unsent.append(_wire.end(self._id, served, token_number, took, self._held(), quickest, trips))
        session.listeners.pop(self._id, None)
        if self._word.cutoff:  # Extra work goes on until the agent hears.
            session.flush()
        if self._run is not None and served != _wire.SERVED_PLAN:
            self._run.cancel()


def _hosts(fields: _wire.Fields) -> tuple[str, ...]:
    return tuple(hosts.split(",")) if (hosts := fields.text()) else ()


_complaints: set[type[BaseException]] = set()


def _complain(error: BaseException) -> None:
    if type(error) not in _complaints:
        _complaints.add(type(error))
        log(logging.ERROR, "ebb: a Request has a bad field, so it gets baseline: %s", error)
