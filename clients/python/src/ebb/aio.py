"""The client for asyncio. `ebb.local` serves it too, with a plain `with`."""

import asyncio
import atexit
import contextlib
import contextvars
import functools
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping
from typing import Any, Concatenate, ParamSpec, TypeVar

from . import _cpu, _tasks, _wire
from ._channel import Channel, Method
from ._plan import Metadata, Part, Run, Scope, current, scope_for
from ._race import Race
from ._ration import Ration
from ._read import OwnRead, Read, for_baseline
from ._rests import Rests
from ._session import LINGER, REDIAL, SILENCE, Outage, Session
from ._types import PlanEnded, Request, Result
from .outcomes import AgentOutcomes
from .outcomes._guest import PerProcess

__all__ = ["Client", "fan_out", "http", "pause", "read", "split", "stage"]

T = TypeVar("T")
P = ParamSpec("P")
_Rations = PerProcess[dict[str, Ration]]


class Client:
    """A process needs one. It may be made before the event loop, or before a fork.

    `agent` is HOST:PORT. The default is EBB_AGENT, or 127.0.0.1:7440. Each loop connects when it first uses it.
    """

    def __init__(self, agent: str | None = None) -> None:
        self._address = _wire.Address(agent)
        self._outcomes = AgentOutcomes("http://" + self._address.text)
        self._keepers: dict[asyncio.AbstractEventLoop, _Keeper] = {}
        self._rations: _Rations = PerProcess(dict)
        self._rests = Rests()
        self._closed = False

    def _keeper(self) -> "_Keeper":
        loop = asyncio.get_running_loop()
        keeper = self._keepers.get(loop)
        if keeper is None:
            keeper = self._keepers[loop] = _Keeper(loop, self._address, self._outcomes, self._rations)
            keeper.task.add_done_callback(lambda _: self._keepers.pop(loop))
        return keeper

    async def do(
        self, request: Request, baseline: Callable[[], Awaitable[T]], plans: Mapping[str, Callable[[], Awaitable[T]]]
    ) -> Result[T]:
        """Runs baseline in this task, and at most one plan at a time in another.

        It returns when baseline is done and the plan has finished, failed or reached the cutoff.
        It raises only what baseline raises. A plan that is no longer wanted is cancelled, once baseline has ended.
        """
        race: _Race[T] = _Race(request, plans)
        try:
            session = None if self._closed else self._keeper().session_in_use()
            race.begin(session)
            with race:
                value = await baseline()
            while (left := race.time_left()) > 0:
                signal = _Signal()
                race.wake = signal.set
                await signal.wait(left)
            result = race.finish(value)
            if session is not None and result.reason not in ("excluded", "no_agent"):
                self._rests.watch(session, request.endpoint)
            return result
        finally:
            race.abandon()

    def record(self, token: str | None, outcome: float, name: str | None = None) -> None:
        """Reports how the reply that carried the token turned out. It never waits for the ledger."""
        self._outcomes.record(token, outcome, name)

    async def wait_for_agent(self, timeout: float = 5.0) -> bool:
        """Returns whether the agent was reached in time. No request needs this."""
        connected = asyncio.create_task(self._keeper().connected.wait())
        try:
            await asyncio.wait([connected], timeout=timeout)
            return connected.done()
        finally:
            connected.cancel()

    async def close(self, timeout: float = 30.0) -> bool:
        """Returns whether the ledger has answered for every outcome. `do` then runs baseline only."""
        self._closed = True
        saved = await asyncio.to_thread(self._outcomes.close, timeout)
        if keeper := self._keepers.get(asyncio.get_running_loop()):
            keeper.task.cancel()
            await asyncio.wait([keeper.task])
        _leave_open(self._address, None)
        return saved

    async def __aenter__(self) -> "Client":
        self._keeper()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class _Keeper:
    """Keeps one event loop connected to the agent."""

    def __init__(
        self, loop: asyncio.AbstractEventLoop, address: _wire.Address, outcomes: AgentOutcomes, rations: _Rations
    ) -> None:
        self._loop, self._address, self._outcomes, self._rations = loop, address, outcomes, rations
        self._session: Session | None = None
        self._flushing = False
        self.connected = asyncio.Event()
        self.task = contextvars.Context().run(loop.create_task, self._keep_connected())  # It is no plan's.

    def session_in_use(self) -> Session | None:
        if self._session is not None and not self._flushing:
            self._flushing = True
            self._loop.call_later(LINGER, self._flush)
        return self._session

    def _flush(self) -> None:
        self._flushing = False
        if session := self._session:
            session.flush()
            if session.listeners:
                self.session_in_use()

    async def _keep_connected(self) -> None:
        outage = Outage(self._address)
        while True:
            try:
                session = await self._connect()
            except OSError as error:
                outage.note(error)
            else:
                outage.told = False
                self._outcomes.note_session()
                await self._watch(session)
            await asyncio.sleep(REDIAL)

    async def _connect(self) -> Session:
        sock = socket.socket(socket.AF_INET6 if ":" in self._address.host else socket.AF_INET)

        def give_up() -> None:
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)

        # Before Python 3.12, asyncio.wait_for can swallow a cancellation, so this module never uses it.
        timer = self._loop.call_later(SILENCE, give_up)
        try:
            sock.setblocking(False)
            await self._loop.sock_connect(sock, (self._address.host, self._address.port))
            await self._loop.sock_sendall(sock, _wire.GREETING)
            _wire.check_welcome(await self._loop.sock_recv(sock, 4096))
            return Session(sock, self._rations.get())
        except BaseException:
            sock.close()
            raise
        finally:
            timer.cancel()

    async def _watch(self, session: Session) -> None:
        loop, ended = self._loop, asyncio.Event()

        def on_readable() -> None:
            session.receive()
            if not session.alive:
                ended.set()

        def on_writable() -> None:
            loop.remove_writer(session.fd)
            session.flush()

        # A plan's step may come from a thread, as under asyncio.to_thread.
        def await_room() -> None:
            if session.alive:
                loop.add_writer(session.fd, on_writable)

        session.on_full = lambda: loop.call_soon_threadsafe(await_room)
        loop.add_reader(session.fd, on_readable)
        self._session = session
        self.connected.set()
        try:
            await ended.wait()
        finally:
            self._session = None
            self.connected.clear()
            loop.remove_reader(session.fd)
            loop.remove_writer(session.fd)
            session.on_full = lambda: None
            session.retire()
            _leave_open(self._address, session)


_left_open: dict[str, Session] = {}  # by the agent's address


def _leave_open(address: _wire.Address, session: Session | None) -> None:
    """Keeps the last session connected, so that a draining agent waits for the process and not just for its loop."""
    if earlier := _left_open.pop(address.text, None):
        earlier.close()
    if session and _left_open.setdefault(address.text, session) is not session:
        session.close()


@atexit.register
def _leave_to_the_kernel() -> None:
    for session in _left_open.copy().values():
        session.sock.detach()  # Or Python would warn that it is unclosed.


class _Signal:
    def __init__(self) -> None:
        self._future: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def set(self) -> None:
        """Any thread may call it: a plan of the client for threads may run a loop of its own."""
        if (loop := self._future.get_loop()) is not asyncio._get_running_loop():
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(self.set)
        elif not self._future.done():
            self._future.set_result(None)

    async def wait(self, seconds: float) -> None:
        timer = self._future.get_loop().call_later(seconds, self.set)
        try:
            await self._future
        finally:
            timer.cancel()


class _Race(Race[T, Callable[[], Awaitable[T]]]):
    """Cancels no task while baseline runs, since that would also cancel whatever both of them await."""

    _unwanted: tuple[asyncio.Task[None], ...] = ()
    _baseline_runs = True

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, *_: object) -> None:
        self._baseline_runs = False
        super().__exit__(kind, error)
        if kind is not GeneratorExit:  # Then the loop may have closed.
            for task in self._unwanted:
                task.cancel()

    def _cancel(self, task: asyncio.Task[None]) -> None:
        if self._baseline_runs:
            self._unwanted += (task,)
        else:
            task.cancel()

    def launch(self, scope: Scope, plan: Callable[[], Awaitable[T]], keep: Callable[[T], None]) -> None:
        async def run() -> None:
            keep(await plan())

        def interrupt() -> None:
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                task.get_loop().call_soon_threadsafe(self._cancel, task)  # A read may end on another thread.

        task = _start_in(scope, run)
        scope.run.interrupt = interrupt


_running: set[asyncio.Task[Any]] = set()  # The loop keeps only weak references.


def _start_in(scope: Scope, code: Callable[[], Awaitable[T]]) -> asyncio.Task[T]:
    async def run() -> T:
        scope.enter()
        try:
            return await code()
        except SystemExit as error:  # It would stop the loop.
            raise RuntimeError("ebb: the plan called exit") from error

    def report(task: asyncio.Task[T]) -> None:
        _running.remove(task)
        scope.returned(PlanEnded() if task.cancelled() else task.exception())

    task = _tasks.PlanTask(run(), scope.run, asyncio.get_running_loop())
    task.hand.awaited = True
    _running.add(task)
    task.add_done_callback(report)
    return task


class _Method(Method):
    def __call__(
        self, request: object, timeout: float | None = None, metadata: Metadata | None = None, **_: object
    ) -> Coroutine[Any, Any, Any]:
        scope, body = scope_for("a stage"), self._body(request, metadata)
        return self._call(scope, scope.begin(), body, timeout)

    async def _call(self, scope: Scope, begun: int, body: list[bytes], timeout: float | None) -> Any:
        signal = _Signal()
        with scope.exchange(_wire.CALL, body, signal.set, begun) as exchange:
            _flush_soon(scope.run)
            await signal.wait(exchange.time_left(timeout))
            return self._decode(exchange.message())


def _flush_soon(run: Run) -> None:
    """Lets the calls that a plan makes at once share a write, which is the dearest part of each."""

    def flush() -> None:
        run.flushing = False
        run.session.flush()

    if not run.flushing:
        run.flushing = True
        asyncio.get_running_loop().call_soon(_cpu.metered, run, flush)


def stage(name: str) -> Channel[_Method]:
    """Returns a channel to one of a plan's stages, for a generated gRPC stub. A call that fails fails the plan."""
    return Channel(name, _Method)


def http(
    stage: str, send: Callable[Concatenate[str, P], Awaitable[T]], path: str, /, *args: P.args, **options: P.kwargs
) -> Coroutine[Any, Any, T]:
    """Makes one HTTP call to a stage, as `await send(url, *args, **options)`, which must read the whole answer."""
    scope = scope_for("http")

    async def call() -> T:
        with scope.http_call(stage, path) as url, _tasks.as_library():
            return await send(url, *args, **options)

    return scope.async_step(call)


def split(most: int, part: Callable[[int, int], Awaitable[T]]) -> Coroutine[Any, Any, list[T]]:
    """Runs `part(number, parts)` for each of 1 to `most` parts at once, and returns their results in order."""
    return scope_for("split").async_step(lambda: _in_parts(max(most, 1), lambda p: part(p.number, p.of)))


def fan_out(part: Callable[[str], Awaitable[T]]) -> Coroutine[Any, Any, list[T]]:
    """Runs `part(shard)` for each of the request's `shards` at once, and returns their results in order."""
    return scope_for("fan_out").async_step(lambda: _in_parts(0, lambda p: part(p.shard)))


async def _in_parts(most: int, code: Callable[[Part], Awaitable[T]]) -> list[T]:
    scope, signal = scope_for("split or fan_out"), _Signal()
    with scope.exchange(_wire.SPLIT, [_wire.integer(most)], signal.set) as exchange:
        scope.run.session.flush()
        await signal.wait(exchange.time_left())
        tasks = [_start_in(part.scope, functools.partial(code, part)) for part in exchange.parts()]
        try:
            await asyncio.wait(tasks)
            return [task.result() for task in tasks]
        finally:
            for task in tasks:
                task.cancel()


@contextlib.asynccontextmanager
async def read(store: str) -> AsyncIterator[None]:
    """Wraps one round trip to a store. A plan first waits for its turn. Wrap baseline's reads too."""
    if (scope := current.get()) is None:
        with for_baseline(store):
            yield
        return
    async with _take_turn(scope, store, Read):
        yield


@contextlib.asynccontextmanager
async def _take_turn(scope: Scope, store: str, kind: type[OwnRead]) -> AsyncIterator[None]:
    signal = _Signal()
    with kind(scope, store, signal.set) as reading:
        if turn := reading.ask():
            scope.run.session.flush()
            await signal.wait(turn.exchange.time_left())
        reading.begin()
        with _tasks.as_library():
            yield


async def pause() -> None:
    """Lets other tasks run, and raises PlanEnded once the plan is not wanted. Outside a plan it does nothing."""
    if (scope := current.get()) and scope.should_pause():
        with scope.paused():
            await asyncio.sleep(0)
