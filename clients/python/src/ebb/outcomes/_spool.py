"""Keeps a process's unanswered outcomes in a file, so that they outlive it however it ends."""

import contextlib
import logging
import os
import queue
import threading
import time
from collections.abc import Mapping

from ._folder import File, Folder
from ._guest import log, start
from ._outcome import Outcome

_USUAL_WAIT = 0.001  # seconds in which a sound disk takes a write
_LONGEST_WAIT = 0.05
_MOST_CREDIT, _CREDIT_A_SECOND = 0.1, 0.001  # seconds for all waits beyond the usual
_IDLE = 1.0  # seconds after which a file with nothing left is deleted, and between tries of a disk that fails
_STALE_LINES = 2000  # answered ones, for which a file is not yet written anew


class Spool:
    """Only its own thread touches the disk, so one that is slow or hangs holds a caller briefly, and then no more."""

    def __init__(self, folder: Folder, waiting: Mapping[bytes, Outcome]) -> None:
        self._folder, self._waiting = folder, waiting
        self._inbox: queue.SimpleQueue[tuple[bytes, threading.Lock]] = queue.SimpleQueue()
        self._writing = threading.Lock()
        self._overdue = threading.Lock()  # It is locked until the last write that a caller gave up is done.
        self._credit, self._credited = _MOST_CREDIT, 0.0
        self._file: File | None = None
        self._lines = 0
        self._failed_at = 0.0  # zero while the file has all that it was given

    def keep(self, outcome: Outcome) -> None:
        """Returns once the kernel has an outcome that waits, or when that takes too long."""
        began = time.monotonic()
        written = self._submit(outcome.line())
        credit = min(self._credit + (began - self._credited) * _CREDIT_A_SECOND, _MOST_CREDIT)
        if credit <= 0 or self._overdue.locked():
            return
        if not written.acquire(timeout=_LONGEST_WAIT):
            self._overdue = written
        waited = min(time.monotonic() - began, _LONGEST_WAIT)
        self._credit, self._credited = credit - max(waited - _USUAL_WAIT, 0), began

    def settle(self, timeout: float) -> str:
        """Brings the file up to date, and returns its path. That is empty if there is none with all that waits."""
        if not self._writing.locked() and not self._waiting:
            return ""
        done, file = self._submit(b"").acquire(timeout=timeout), self._file
        return file.path if done and file and not self._failed_at else ""

    def _submit(self, line: bytes) -> threading.Lock:
        written = threading.Lock()
        written.acquire()
        self._inbox.put((line, written))
        if not self._writing.locked() and not start("ebb-spool", self._write_all):
            self._write_all(stay=False)
        return written

    def _write_all(self, *, stay: bool = True) -> None:
        while not self._inbox.empty() and self._writing.acquire(blocking=False):
            try:
                self._write_next()
                while stay and (self._file or self._waiting):
                    self._write_next()
            finally:
                self._writing.release()

    def _write_next(self) -> None:
        notes = []
        with contextlib.suppress(queue.Empty):
            notes.append(self._inbox.get(timeout=_IDLE))
        notes += [self._inbox.get() for _ in range(self._inbox.qsize())]
        lines = [line for line, _ in notes if line]
        try:
            self._update(lines, tidy=not notes or len(lines) < len(notes))
        except OSError as error:
            if not self._failed_at:
                log(logging.ERROR, "ebb: outcomes are only in memory, since EBB_SPOOL cannot be written: %s", error)
            self._failed_at = time.monotonic()
        finally:
            for _, written in notes:
                written.release()

    def _update(self, lines: list[bytes], *, tidy: bool) -> None:
        if self._file and not self._failed_at:
            self._file.append(b"".join(lines))
            self._lines += len(lines)
            is_stale = self._lines > 2 * len(self._waiting) + _STALE_LINES
            if is_stale or (tidy and not self._waiting) or not os.path.exists(self._file.path):
                self._replace_file()
        elif tidy or time.monotonic() - self._failed_at >= _IDLE:
            self._replace_file()

    def _replace_file(self) -> None:
        waiting = list(self._waiting.values())
        unwanted = new = self._folder.new_file() if waiting else None
        try:
            if new:
                new.append(b"".join(map(Outcome.line, waiting)))
            unwanted, self._file, self._lines, self._failed_at = self._file, new, len(waiting), 0.0
        finally:
            if unwanted:
                with contextlib.closing(unwanted):
                    unwanted.delete()
