"""A running plan, and the steps of one that are the same for threads and for asyncio."""

import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, ClassVar, NamedTuple, TypeVar
from urllib.parse import quote

from . import _cpu, _ration, _wire
from ._greenlets import cpu_time
from ._hand import Hand, in_hand, in_library
from ._session import Session
from ._types import CallError, PlanEnded, PlanError

T = TypeVar("T")
Metadata = Iterable[tuple[str, str | bytes]]

_DEADLINE_EXCEEDED, _RESOURCE_EXHAUSTED = 4, 8
_TIMER_ROUNDING = 0.002  # seconds by which a loop may wake early, which would make a late plan a failed one
_SLICE = 200e-6  # seconds for which a local stage computes before it gives way


class Run:
    """One attempt of a plan."""

    last_stray: ClassVar[list[str]] = []  # the error of the process's last store call that had lost its plan

    def __init__(self, session: Session, ident: int, deadline: float, plan: str) -> None:
        self.ration = _ration.of(plan, session.rations)
        self.session, self.id, self.deadline = session, ident, deadline
        self.cutoff = deadline  # It stays when the plan is cancelled.
        self.error: BaseException | None = None
        self.exchanges: set[Exchange] = set()
        self.flushing = False
        self.outlived = False  # whether work that it started has read long after its cutoff
        self.borrowed = False  # whether it has called baseline's client of a store
        self.earlier_stray = Run.last_stray
        self.reads: set[int] = set()
        self.on_join: set[Callable[[], None]] = set()  # are called when baseline comes to await one of its tasks
        self.interrupt: Callable[[], object] = lambda: None

    def spend(self, nanoseconds: int) -> None:
        spent = self.session.spent
        spent[self.id] = spent.pop(self.id, 0) + nanoseconds

    def time_left(self) -> float:
        return max(self.deadline - time.monotonic(), 0.0)

    def check(self) -> None:
        if time.monotonic() >= self.deadline:
            raise self.ration.sign(PlanEnded())

    def blame(self, error: BaseException) -> None:
        if isinstance(error, PlanError):
            self.ration.sign(error)
        if self.error is None and self.deadline:  # Later errors follow from the plan's end.
            self.error = error

    def cancel(self) -> None:
        self.deadline = 0.0
        for exchange in self.exchanges.copy():
            exchange.lose()
        self.interrupt_if_due()

    def interrupt_if_due(self) -> None:
        # The store goes on with a read that is cut short, and its client would drop the connection.
        if not self.deadline and not self.reads:
            interrupt, self.interrupt = self.interrupt, lambda: None
            interrupt()


class Scope:
    """A plan, or one part of it. It succeeds only if it returns with the answer of every step in hand."""

    def __init__(self, run: Run, ident: int) -> None:
        self.run, self.id = run, ident
        self.paused_cpu = 0
        self.http: set[int] = set()  # the steps that make HTTP calls
        self._unfinished: set[int] = set()
        self._answered: set[int] = set()
        self._needed: dict[tuple[int, Hand], Callable[[], bool]] = {}
        self._seemed_whole = False  # when it returned
        self.hand = Hand()
        self._slice_ends = 0.0

    def enter(self) -> None:
        current.set(self)
        self.hand = in_hand.get(self.hand)
        in_hand.set(self.hand)

    def begin(self) -> int:
        """Counts a step as unfinished before it runs. `step` takes the id."""
        ident = self.run.session.next_id()
        self._unfinished.add(ident)
        if self._seemed_whole and in_hand.get(self.hand).is_a_threads_alone():
            self.run.ration.stop("it returned before a thread of its own had begun a step")
        return ident

    def needs(self, work: object, has_run: Callable[[], bool]) -> None:
        """Notes a task, job or thread that must have run to its end by the return, since it may have steps to make."""
        if not in_library.get() and self.run.time_left():
            self._needed[id(work), in_hand.get(self.hand)] = has_run

    @contextmanager
    def step(self, begun: int = 0, *, even_late: bool = False) -> Iterator[int]:
        """Gives an id to something that the plan's result needs. If it raises, the plan fails, caught or not."""
        ident, hand = begun or self.begin(), in_hand.get(self.hand)
        hand.open_steps += 1
        _cpu.mark(self.run)
        try:
            if not even_late:
                self.run.check()
            yield ident
        except Exception as error:
            self.run.blame(error)
            raise
        finally:
            hand.open_steps -= 1
        _cpu.mark(self.run)
        in_hand.get(self.hand).take((ident,))
        self._answered.add(ident)
        self._unfinished.remove(ident)

    def async_step(self, work: Callable[[], Awaitable[T]]) -> Coroutine[Any, Any, T]:
        """Is a step that begins now, so that it counts even if it is cancelled before its first turn."""
        begun = self.begin()

        async def run() -> T:
            with self.step(begun, even_late=True):  # The work decides that, since baseline may share it.
                return await work()

        return run()

    @contextmanager
    def http_call(self, stage: str, path: str) -> Iterator[str]:
        """Gives the URL for one call, which the agent must then see answered."""
        with self.step() as ident:
            self.http.add(ident)
            host, port, *_ = self.run.session.sock.getpeername()
            agent = f"http://{f'[{host}]' if ':' in host else host}:{port}"
            yield f"{agent}/v1/calls/{self.id}/{quote(stage, safe='')}/{path.removeprefix('/')}"

    def returned(self, error: BaseException | None) -> None:
        if error is not None:
            self.run.blame(error)
        if (stray := Run.last_stray) is not self.run.earlier_stray:
            self.run.blame(PlanError(*stray))
        needed, self._needed = self._needed.copy(), {}
        given_up = any(hand.reaches_the_plan() and not has_run() for (_, hand), has_run in needed.items())
        run, unfinished = self.run, len(self._unfinished)
        if left := len(self._answered - self.hand.answers):
            self.run.blame(PlanError("ebb: the plan returned without awaiting a task, job or thread that made a step"))
        elif given_up and not unfinished:
            self.run.blame(PlanError("ebb: the plan gave up on a task, job or thread, or left it running"))
            left = 1
        self._seemed_whole = run.error is None and not unfinished and run.time_left() > 0
        run.session.returned(self.id, unfinished + left, run.error, late=not run.time_left(), http=len(self.http))

    @contextmanager
    def local(self, stage: str) -> Iterator[None]:
        with self.step(even_late=self.may_serve_baseline()) as ident:
            fields = _wire.integer(self.id) + _wire.integer(_wire.LOCAL_STAGE) + _wire.text(stage)
            self.run.session.send(_wire.frame(_wire.WORK, ident, fields))
            with self._reported(ident, lambda: cpu_time() - self.paused_cpu):
                yield

    @contextmanager
    def turn(self, store: str, wake: Callable[[], object]) -> Iterator["Turn"]:
        """Asks leave for one read. The caller must flush, wait for the exchange, and take the turn."""
        run, ident = self.run, self.begin()
        try:
            with self.exchange(_wire.WORK, [_wire.integer(_wire.STORE_READ), _wire.text(store)], wake, ident) as asked:
                turn = Turn(run, ident, asked)
                with self._reported(ident, turn.elapsed):
                    yield turn
        finally:
            run.reads.discard(ident)
            run.interrupt_if_due()

    @contextmanager
    def _reported(self, work: int, clock: Callable[[], int]) -> Iterator[None]:
        began, failure = clock(), None
        try:
            yield
        except BaseException as error:
            failure = error
            self.run.blame(error)
            raise
        finally:
            fields = _wire.integer(clock() - began) + _wire.failure(failure)
            self.run.session.send(_wire.frame(_wire.WORKED, work, fields))

    @contextmanager
    def exchange(
        self, kind: int, body: list[bytes], wake: Callable[[], object], begun: int = 0
    ) -> Iterator["Exchange"]:
        """Queues a frame, which the caller must flush."""
        run = self.run
        with self.step(begun) as ident:
            if (size := sum(map(len, body))) + 16 > _wire.MAX_FRAME:
                raise CallError(_RESOURCE_EXHAUSTED, f"ebb: the call has {size} bytes, and the limit is 16 MiB")
            exchange = run.session.listeners[ident] = Exchange(run, wake)
            run.exchanges.add(exchange)
            try:
                run.check()
                run.session.unsent.append(_wire.long_frame(kind, ident, [_wire.integer(self.id), *body]))
                yield exchange
            finally:
                run.exchanges.discard(exchange)
                run.session.listeners.pop(ident, None)

    def may_serve_baseline(self) -> bool:
        """Reports whether the present work must get no error of Ebb's, since baseline may be waiting for it."""
        hand = in_hand.get(self.hand)
        return hand.may_be_shared() or (hand.is_background() and not self.run.time_left())

    def should_pause(self) -> bool:
        if not self.run.time_left() and not in_hand.get(self.hand).may_be_shared():
            raise self.run.ration.sign(PlanEnded())
        return time.monotonic() >= self._slice_ends

    @contextmanager
    def paused(self) -> Iterator[None]:
        _cpu.mark(self.run)
        began = cpu_time()
        yield
        self.paused_cpu += cpu_time() - began
        self._slice_ends = time.monotonic() + _SLICE


class Part(NamedTuple):
    scope: Scope
    number: int
    of: int
    shard: str


class Exchange:
    """A call or a split that awaits the agent's answer."""

    def __init__(self, run: Run, wake: Callable[[], object]) -> None:
        self._run, self._wake = run, wake
        self._whole = False
        self._error: CallError | None = None
        self._message = b""
        self._parts: list[Part] = []

    def hear(self, kind: int, fields: _wire.Fields) -> None:
        if kind == _wire.REPLY:
            code, why, self._message = fields.integer(), fields.text(), bytes(fields.blob())
            self._error = CallError(code, why) if code else None
            self._whole = True
        elif kind == _wire.PART:
            part = Part(Scope(self._run, fields.integer()), fields.integer(), fields.integer(), fields.text())
            self._parts.append(part)
            self._whole = len(self._parts) == part.of
        if self._whole:
            self._wake()

    def lose(self) -> None:
        self._wake()

    def time_left(self, timeout: float | None = None) -> float:
        left = self._run.time_left() + _TIMER_ROUNDING
        return left if timeout is None else min(left, max(timeout, 0.0))

    def _check(self) -> None:
        if not self._whole:
            self._run.check()
            raise CallError(_DEADLINE_EXCEEDED, "ebb: the call timed out")
        if self._error is not None:
            raise self._error

    def message(self) -> bytes:
        self._check()
        return self._message

    def parts(self) -> list[Part]:
        self._check()
        return sorted(self._parts, key=lambda part: part.number)


class Turn:
    """A read that awaits the agent's leave. It is timed from when it has that."""

    def __init__(self, run: Run, ident: int, exchange: Exchange) -> None:
        self._run, self._id, self.exchange = run, ident, exchange
        self._began: int | None = None
        self.refusal: PlanError | None = None

    def take(self) -> None:
        """Raises unless the read may begin."""
        if self.refusal:
            raise self.refusal
        self.exchange.message()
        self._run.reads.add(self._id)
        self._run.check()
        self._began = time.monotonic_ns()

    def elapsed(self) -> int:
        return 0 if self._began is None else time.monotonic_ns() - self._began


def call_body(stage: str, method: str, metadata: Metadata | None, message: bytes) -> list[bytes]:
    pairs = [
        _wire.blob(x) if isinstance(x, bytes) else _wire.text(x) for key, value in metadata or () for x in (key, value)
    ]
    return [_wire.text(stage), _wire.text(method), _wire.items(pairs), _wire.length(len(message)), message]


current: ContextVar[Scope | None] = ContextVar("ebb_scope", default=None)


def scope_for(what: str) -> Scope:
    scope = current.get()
    if scope is None:
        raise PlanError(f"ebb: {what} was used outside a plan, or on a thread that lacks the plan's context")
    return scope


def scope_for_a_read(what: str) -> Scope:
    """Any plan in progress may have made a call that has lost its plan, and may catch the error. So none is served."""
    try:
        return scope_for(what)
    except PlanError as error:
        Run.last_stray = [f"{error}, which fails every plan in progress"]
        raise


def time_left() -> float | None:
    """Returns the seconds until the plan's cutoff, or None outside a plan."""
    scope = current.get()
    return None if scope is None else scope.run.time_left()


@contextmanager
def local(stage: str) -> Iterator[None]:
    """Wraps a stage that a plan computes in this process. Call `pause` in its loops, and wait for nothing else."""
    with scope_for("local").local(stage):
        yield
