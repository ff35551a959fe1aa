"""The outcomes that other processes have left in the spool's folder."""

import contextlib
import itertools
import logging
import os
import threading
import time
from collections.abc import Callable, Iterator

from ._folder import File, Folder
from ._guest import log
from ._ledger import Answer
from ._outcome import Outcome, parse

BATCH = 1000
_BETWEEN_BATCHES = 0.1  # seconds, so that a backlog does not crowd out baseline
_KEPT_FOR_OTHERS = 7 * 86400  # seconds for which a file that is too old for this ledger may suit its own
_MOST_KNOWN = 100 * BATCH


class Leftovers:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._earlier_files: set[str] = set()  # were there when this process began
        self._earliest: dict[bytes, Outcome] = {}  # of their values
        self._for_others: set[str] = set()
        self.known = threading.Event()
        self.tried = threading.Event()

    def first_value(self, outcome: Outcome) -> Outcome:
        """Keeps an outcome from overtaking an earlier process's value for it."""
        known = self._earliest.get(outcome.key, outcome)
        return known if known.microseconds <= outcome.microseconds else outcome

    def learn(self) -> None:
        for path in self._files():
            self._earlier_files.add(path)
            with contextlib.suppress(OSError), contextlib.closing(File(path)) as file:  # `send` reports errors.
                for outcome in itertools.islice(parse(file.read()), _MOST_KNOWN - len(self._earliest)):
                    self._earliest[outcome.key] = self.first_value(outcome)
            if len(self._earliest) == _MOST_KNOWN:
                break
        self.known.set()

    def send(self, send: Callable[[list[Outcome]], Answer]) -> bool:
        """Tries each file once, and reports whether none is left. One stays until the ledger has answered for all."""
        left = False
        for path in (paths := self._files()):
            try:
                with contextlib.closing(File(path)) as file:
                    left |= file.claim() and not self._send_file(file, send)
            except (FileNotFoundError, BlockingIOError):  # It has been sent, or is this process's.
                pass
            except OSError as error:
                log(logging.ERROR, "ebb: cannot send the outcomes in %s: %r", path, error)
        if self._earlier_files.isdisjoint(paths):
            self._earliest = {}
        self.tried.set()
        return not left

    def _files(self) -> list[str]:
        try:
            return [path for path in self._folder.files() if path not in self._for_others]
        except OSError as error:
            if not self.known.is_set():
                log(logging.ERROR, "ebb: cannot look for saved outcomes in EBB_SPOOL: %s", error)
            return []

    def _send_file(self, file: File, send: Callable[[list[Outcome]], Answer]) -> bool:
        whole, too_old = True, False
        for batch in _batches(file):
            answer = send(batch)
            whole, too_old = whole and not answer.again, too_old or answer.too_old
            time.sleep(_BETWEEN_BATCHES * len(batch) / BATCH)
        if whole and too_old and time.time() - os.path.getmtime(file.path) < _KEPT_FOR_OTHERS:
            self._for_others.add(file.path)
        elif whole:
            file.delete()
        return whole


def _batches(file: File) -> Iterator[list[Outcome]]:
    saved = file.read()
    outcomes, unread = parse(saved), saved.count(b"\n")
    while batch := list(itertools.islice(outcomes, BATCH)):
        unread -= len(batch)
        yield batch
    if unread > 0:
        log(logging.ERROR, "ebb: %d outcomes in %s are damaged, and lost", unread, file.path)
