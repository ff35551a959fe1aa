"""The client for threads."""

import asyncio
import atexit
import contextlib
import contextvars
import functools
import queue
import select
import socket
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any, Concatenate, ParamSpec, TypeVar

from . import _cpu, _greenlets, _tasks, _wire, _workers
from ._channel import Channel, Method
from ._plan import Exchange, Metadata, Part, Scope, current, scope_for
from ._race import Race
from ._ration import Ration
from ._read import OwnRead, Read, for_baseline
from ._session import LINGER, REDIAL, SILENCE, Outage, Session, disown_inherited
from ._types import PlanError, Request, Result
from ._workers import Signal
from .outcomes import AgentOutcomes
from .outcomes._guest import PerProcess, start, will_fork_unsafely

T = TypeVar("T")
P = ParamSpec("P")


class _Thread(threading.local):
    returned: float | None = None  # from its last `do`


_thread = _Thread()


class Client:
    """A process needs one. Any thread may use it, and so may the children of a fork.

    `agent` is HOST:PORT. The default is EBB_AGENT, or 127.0.0.1:7440. The client connects in the background.
    """

    def __init__(self, agent: str | None = None) -> None:
        address = _wire.Address(agent)
        outcomes = self._outcomes = AgentOutcomes("http://" + address.text)
        self._keepers = PerProcess(lambda: _Keeper(address, outcomes))
        self._closed = False
        self._keepers.get().start()

    @property
    def _session(self) -> Session | None:
        if self._closed:
            return None
        if (keeper := self._keepers.get()).session is None:
            keeper.start()
        return keeper.session

    def do(self, request: Request, baseline: Callable[[], T], plans: Mapping[str, Callable[[], T]]) -> Result[T]:
        """Runs baseline on this thread, and at most one plan at a time on another.

        It returns when baseline is done and the plan has finished, failed or reached the cutoff.
        It raises only what baseline raises.
        """
        race: _Race[T] = _Race(request, plans)
        try:
            race.begin(self._session, _thread.returned)
            with race:
                value = baseline()
            if race.time_left() > 0:
                signal = Signal()
                race.wake = signal.set
                while (left := race.time_left()) > 0:
                    signal.wait(left)
            return race.finish(value)
        finally:
            race.abandon()
            _thread.returned = time.monotonic()

    def record(self, token: str | None, outcome: float, name: str | None = None) -> None:
        """Reports how the reply that carried the token turned out. It never waits for the ledger."""
        self._outcomes.record(token, outcome, name)

    def wait_for_agent(self, timeout: float = 5.0) -> bool:
        """Returns whether the agent was reached in time. No request needs this."""
        keeper = self._keepers.get()
        if will_fork_unsafely():
            return keeper.probe(timeout)
        keeper.start()
        return keeper.connected.wait(timeout)

    def close(self, timeout: float = 30.0) -> bool:
        """Returns whether the ledger has answered for every outcome. `do` then runs baseline only."""
        saved = self._outcomes.close(timeout)
        self._closed = True
        self._keepers.get().close()
        return saved

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class _Keeper:
    """Keeps one process connected to the agent."""

    def __init__(self, address: _wire.Address, outcomes: AgentOutcomes) -> None:
        self._address, self._outcomes = address, outcomes
        self._rations: dict[str, Ration] = {}
        self.session: Session | None = None
        self.connected = threading.Event()
        self._running, self._closed = threading.Lock(), False
        disown_inherited()
        _keepers.get().add(self)

    def start(self) -> None:
        if not self._running.locked():
            start("ebb-agent", self._keep_connected)  # If it cannot, the next request tries.

    def probe(self, timeout: float) -> bool:
        """Waits for the agent with no thread, and keeps no connection."""
        give_up = time.monotonic() + timeout
        while (left := give_up - time.monotonic()) > 0:
            try:
                self._connect(min(left, SILENCE)).close()
            except OSError:
                time.sleep(min(max(give_up - time.monotonic(), 0), REDIAL))
            else:
                return True
        return False

    def close(self) -> None:
        self._closed = True
        if session := self.session:
            session.flush()
            session.end()

    def _keep_connected(self) -> None:
        if not self._running.acquire(blocking=False):
            return
        outage = Outage(self._address)
        while not self._closed:
            next_try = time.monotonic() + REDIAL
            try:
                session = self.session = self._connect(SILENCE)
            except OSError as error:
                outage.note(error)
            else:
                outage.told = False
                self._outcomes.note_session()
                self._watch(session)
            time.sleep(max(next_try - time.monotonic(), 0))

    def _connect(self, timeout: float) -> Session:
        sock = socket.create_connection((self._address.host, self._address.port), timeout)
        try:
            sock.sendall(_wire.GREETING)
            _wire.check_welcome(sock.recv(4096))
            return Session(sock, self._rations)
        except BaseException:
            sock.close()
            raise

    def _watch(self, session: Session) -> None:
        readable = select.poll()
        readable.register(session.fd, select.POLLIN)
        self.connected.set()
        try:
            while session.alive and not self._closed:
                if readable.poll(LINGER * 1000 if session.listeners or session.unsent else None):
                    session.receive()
                else:
                    session.flush()
        finally:
            self.connected.clear()
            session.close()


_keepers: "PerProcess[weakref.WeakSet[_Keeper]]" = PerProcess(weakref.WeakSet)


@atexit.register
def _flush_all() -> None:
    """The sessions stay, so that a draining agent awaits the last outcomes."""
    for keeper in list(_keepers.get()):
        if session := keeper.session:
            session.flush()


class _Race(Race[T, Callable[[], T]]):
    def launch(self, scope: Scope, plan: Callable[[], T], keep: Callable[[T], None]) -> None:
        _workers.start(lambda: _run_in(scope, lambda: keep(plan())))


def _run_in(scope: Scope, code: Callable[[], None]) -> BaseException | None:
    scope.enter()
    failure = None
    with _greenlets.timed_apart(), scope.hand.on_this_thread():
        _cpu.charge(scope.run)
        try:
            code()
        except BaseException as error:
            failure = error
        _cpu.charge(scope.run)
        _cpu.stop()
    scope.returned(failure)
    return failure


def _await(scope: Scope, exchange: Exchange, signal: Signal, timeout: float | None = None) -> None:
    session = scope.run.session
    session.flush()
    while session.unsent and session.alive and scope.run.time_left():  # Only a plan's thread waits for room.
        writable = select.poll()
        writable.register(session.fd, select.POLLOUT)
        writable.poll(LINGER * 1000)
        session.flush()
    signal.wait(exchange.time_left(timeout))


class _Method(Method):
    def __call__(
        self, request: object, timeout: float | None = None, metadata: Metadata | None = None, **_: object
    ) -> Any:
        return self._begin(request, timeout, metadata)()

    def future(
        self, request: object, timeout: float | None = None, metadata: Metadata | None = None, **_: object
    ) -> "_Call":
        """Sends the call, and leaves waiting for it to `result()`. The plan fails unless it calls that."""
        return _Call(self._begin(request, timeout, metadata))

    def _begin(self, request: object, timeout: float | None, metadata: Metadata | None) -> Callable[[], Any]:
        scope, signal, open_call = scope_for("a stage"), Signal(), contextlib.ExitStack()
        exchange = open_call.enter_context(scope.exchange(_wire.CALL, self._body(request, metadata), signal.set))
        scope.run.session.flush()

        def finish() -> Any:
            with open_call:
                _await(scope, exchange, signal, timeout)
                return self._decode(exchange.message())

        return finish


class _Call:
    """A call that is on its way."""

    def __init__(self, finish: Callable[[], Any]) -> None:
        self._finish = functools.cache(finish)

    def result(self, timeout: float | None = None) -> Any:
        """Waits for the answer until the call's own timeout or the plan's cutoff, whatever timeout is given here."""
        return self._finish()


def stage(name: str) -> Channel[_Method]:
    """Returns a channel to one of a plan's stages, for a generated gRPC stub. A call that fails fails the plan."""
    return Channel(name, _Method)


def http(stage: str, send: Callable[Concatenate[str, P], T], path: str, /, *args: P.args, **options: P.kwargs) -> T:
    """Makes one HTTP call to a stage, as `send(url, *args, **options)`, which must read the whole answer."""
    with scope_for("http").http_call(stage, path) as url, _tasks.as_library():
        return send(url, *args, **options)


def split(most: int, part: Callable[[int, int], T]) -> list[T]:
    """Runs `part(number, parts)` for each of 1 to `most` parts at once, and returns their results in order."""
    return _in_parts(max(most, 1), lambda p: part(p.number, p.of))


def fan_out(part: Callable[[str], T]) -> list[T]:
    """Runs `part(shard)` for each of the request's `shards` at once, and returns their results in order."""
    return _in_parts(0, lambda p: part(p.shard))


def _in_parts(most: int, code: Callable[[Part], T]) -> list[T]:
    scope, signal = scope_for("split or fan_out"), Signal()
    results: dict[int, T] = {}
    endings: queue.SimpleQueue[BaseException | None] = queue.SimpleQueue()

    def run(part: Part) -> None:
        endings.put(_run_in(part.scope, lambda: results.update({part.number: code(part)})))

    with scope.exchange(_wire.SPLIT, [_wire.integer(most)], signal.set) as exchange:
        _await(scope, exchange, signal)
        parts = exchange.parts()
        for part in parts[1:]:
            _workers.start(functools.partial(run, part))
        contextvars.copy_context().run(run, parts[0])
        for error in [endings.get() for _ in parts]:
            if error is not None:
                raise error
        return [results[part.number] for part in parts]


@contextlib.contextmanager
def read(store: str) -> Iterator[None]:
    """Wraps one round trip to a store. A plan first waits for its turn. Wrap baseline's reads too."""
    with take_turn(scope, store, Read) if (scope := current.get()) else for_baseline(store):
        yield


@contextlib.contextmanager
def take_turn(scope: Scope, store: str, kind: type[OwnRead]) -> Iterator[None]:
    signal = Signal()
    with kind(scope, store, signal.set) as reading:
        if (turn := reading.ask()) and asyncio._get_running_loop():
            why = "ebb: waiting for a turn would block the event loop, so use `async with ebb.aio.read`"
            turn.refusal = PlanError(why)
        elif turn:
            _await(scope, turn.exchange, signal)
        reading.begin()
        with _tasks.as_library():
            yield


def pause() -> None:
    """Lets other threads run, and raises PlanEnded once the plan is not wanted. Outside a plan it does nothing."""
    if (scope := current.get()) and scope.should_pause():
        with scope.paused():
            time.sleep(1e-6)
