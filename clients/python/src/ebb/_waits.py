"""Sees a plan start, await and give up threads and executors' jobs.

It wraps the classes' methods, since all that may happen before the work has made a step.
"""

import concurrent.futures.thread
import functools
import sys
import threading
from collections.abc import Callable, Collection
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from . import _flights, _jobs
from ._carried import contexts_in
from ._plan import current

_GIVEN_UP = "_ebb_given_up"


@functools.cache
def watch() -> None:
    _watch_submissions()
    _watch_futures()
    _watch_threads()
    _flights.watch()


def _need_job(job: "Future[Any]") -> None:
    if scope := current.get():
        scope.needs(job, lambda: job.done() and not job.cancelled())


def _need_thread(thread: threading.Thread) -> None:
    if scope := current.get():
        scope.needs(thread, lambda: not thread.is_alive())


def _may_make_steps(*work: object) -> bool:
    """Reports whether a plan is starting work that carries a context which was copied in a plan."""
    return current.get() is not None and any(each.get(current) is not None for each in contexts_in(*work))


def _watch_submissions() -> None:
    earlier: Callable[..., Future[Any]] = ThreadPoolExecutor.submit

    @functools.wraps(earlier)
    def submit(self: ThreadPoolExecutor, code: Callable[..., Any], /, *args: Any, **options: Any) -> "Future[Any]":
        job = earlier(self, code, *args, **options)
        if _may_make_steps(code, args, options):
            _need_job(job)
        return job

    ThreadPoolExecutor.submit = submit  # type: ignore[assignment]


def _watch_futures() -> None:
    earlier_result, earlier_cancel, base = Future.result, Future.cancel, vars(concurrent.futures._base)
    earlier_waiters = base["_create_and_install_waiters"]  # of `wait` and `as_completed`, which are imported by name

    @functools.wraps(earlier_result)
    def result(self: "Future[Any]", timeout: float | None = None) -> Any:
        try:
            if timeout is not None:
                _need_job(self)
            value = earlier_result(self, timeout)
            if sys._getframe(1).f_globals.get("__name__") != "asyncio.futures":  # That only fills a loop's future.
                _jobs.release(self)
            return value
        finally:
            del self  # Or its exception's traceback would make a cycle.

    @functools.wraps(earlier_cancel)
    def cancel(self: "Future[Any]") -> bool:
        _need_job(self)
        return earlier_cancel(self)

    def waiters(jobs: "Collection[Future[Any]]", return_when: str) -> object:
        for job in jobs:
            _need_job(job)
        waiter = earlier_waiters(jobs, return_when)
        _flights.note_waiter(waiter, jobs)
        return waiter

    Future.result, Future.cancel = result, cancel  # type: ignore[method-assign]
    base["_create_and_install_waiters"] = waiters


def _watch_threads() -> None:
    earlier_start, earlier_join = threading.Thread.start, threading.Thread.join

    @functools.wraps(earlier_start)
    def start(self: threading.Thread) -> None:
        # An executor's thread may be given the context through its initializer, and only its jobs must end.
        if getattr(self, "_target", None) is not concurrent.futures.thread._worker and _may_make_steps(self):
            _need_thread(self)
        earlier_start(self)

    @functools.wraps(earlier_join)
    def join(self: threading.Thread, timeout: float | None = None) -> None:
        earlier_join(self, timeout)
        if current.get() is None:
            return
        if self.is_alive():  # The plan goes on without it, and a later join may only tidy up.
            vars(self)[_GIVEN_UP] = True
            _need_thread(self)
        elif _GIVEN_UP not in vars(self):
            _jobs.release(self)

    threading.Thread.start, threading.Thread.join = start, join  # type: ignore[method-assign]
