"""The outcomes that other processes have left in the spool's folder."""

import contextlib
import itertools
import logging
import threading
import time
from collections.abc import Callable, Iterator

from ._folder import File, Folder
from ._guest import log, start
from ._outcome import Outcome, parse

BATCH = 1000
_BETWEEN_BATCHES = 0.1  # seconds, so that a backlog does not crowd out baseline
_MOST_KNOWN = 100 * BATCH
_SLICE, _BETWEEN_SLICES = 50, 0.001  # outcomes that are read while baseline waits for the interpreter, and seconds


class Leftovers:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._opening = threading.Lock()  # Off Linux a file opens only once, so learning must not hide it from sending.
        self._learned: dict[str, int] = {}  # the size of each file when it was read
        self._earliest: dict[bytes, tuple[int, bytes]] = {}  # of their values; the collector skips plain tuples
        self.known, self.look_now = threading.Event(), threading.Event()
        self._caught_up, self._catching_up_to = threading.Event(), 0  # in an outcome's microseconds
        self._caught_up.set()
        self._next_try, self._hurried = threading.Event(), threading.Event()
        self._moved = 0.0  # when a batch last came back
        self._read_at = 0.0  # when a slice was last read
        self.unpaced_until = 0.0  # Files are read at once until then.

    def hurry(self, give_up: float, stall: float) -> None:
        """Lifts the pace, and waits for a new try of all files, unless nothing moves for `stall` seconds."""
        self._moved, tried = time.monotonic(), self._next_try
        self._hurried.set()
        self.look_now.set()
        while (wait := min(give_up, max(self._moved, self._read_at) + stall) - time.monotonic()) > 0:
            if tried.wait(wait):
                break
        self._hurried.clear()

    def await_reading(self, done: threading.Event, stall: float) -> None:
        """Gives up once nothing has been read for `stall` seconds."""
        wait = stall
        while wait > 0 and not done.wait(wait):
            wait = self._read_at + stall - time.monotonic()

    def first_value(self, outcome: Outcome) -> Outcome:
        """Keeps an outcome from overtaking an earlier process's value for it."""
        known = self._earliest.get(outcome.key)
        return Outcome(known[0], outcome.key, known[1]) if known and known[0] <= outcome.microseconds else outcome

    def learn(self) -> None:
        """Reads every file that is there when this process begins."""
        with self._opening:
            for path in self._files():
                with contextlib.suppress(OSError), contextlib.closing(File(path)) as file:  # `send` reports errors.
                    self._learn_file(file)
        self.known.set()

    def catch_up(self, batch: list[Outcome], stall: float) -> None:
        """Reads what others had left when a batch was recorded. Nobody waits twice for a disk that hangs."""
        if not self._caught_up.is_set() or all(each.microseconds < self._catching_up_to for each in batch):
            return
        self._caught_up, self._catching_up_to = threading.Event(), time.time_ns() // 1000

        def learn() -> None:
            try:
                with self._opening:
                    self._learn_new(self._files())
            finally:
                self._caught_up.set()

        if start("ebb-outcomes", learn):
            self.await_catching_up(stall)
        elif threading.current_thread().daemon:  # Python is ending, and will not wait for this thread.
            learn()
        else:
            self._caught_up.set()

    def await_catching_up(self, stall: float) -> None:
        self.await_reading(self._caught_up, stall)

    def _learn_new(self, paths: list[str]) -> None:
        """Reads what others have left since. Files overlap in time, so no order of sending them would do."""
        for path in paths:
            with contextlib.suppress(OSError), contextlib.closing(File(path)) as file:
                if file.is_left_over() and file.size() != self._learned.get(path):
                    self._learn_file(file)

    def _forget_all_but(self, paths: list[str]) -> None:
        kept = {path: self._learned[path] for path in paths if path in self._learned}
        if len(kept) < len(self._learned) and len(self._earliest) >= _MOST_KNOWN:
            kept = {}  # Or one file that stays would keep the room that the others have taken.
        self._learned = kept
        if not kept:
            self._earliest = {}

    def _learn_file(self, file: File) -> None:
        self._learned[file.path] = file.size()
        if room := _MOST_KNOWN - len(self._earliest):
            for count, (_, outcome) in enumerate(itertools.islice(parse(file.read()), room), 1):
                first = self.first_value(outcome)
                self._earliest[first.key] = first.microseconds, first.value
                if count % _SLICE == 0:
                    self._give_way()
            self._give_way()

    def _give_way(self) -> None:
        self._read_at = time.monotonic()
        if self._read_at > self.unpaced_until and not self._hurried.is_set():
            time.sleep(_BETWEEN_SLICES)

    def send(self, send_whole: Callable[[list[Outcome]], bool]) -> bool:
        """Tries each file once, and reports whether none is left. One stays until the ledger has answered for all."""
        left, tried, self._next_try = False, self._next_try, threading.Event()
        with self._opening:
            self._forget_all_but(paths := self._files())
            self._learn_new(paths)
        for path in paths:
            try:
                with self._opening:
                    file = File(path)
                with contextlib.closing(file):
                    left |= file.claim() and not self._send_file(file, send_whole)
            except (FileNotFoundError, BlockingIOError):  # It has been sent, or is this process's.
                pass
            except OSError as error:
                log(logging.ERROR, "ebb: cannot send the outcomes in %s: %r", path, error)
        tried.set()
        return not left

    def _send_file(self, file: File, send_whole: Callable[[list[Outcome]], bool]) -> bool:
        saved, whole = file.read(), True
        for batch in _batches(saved, file.path):
            if not send_whole([outcome for _, outcome in batch]):
                whole = False
            elif file.path.endswith(".outcomes"):  # Version 0.4 may yet read its own files.
                _strike_out(file, saved, [place for place, _ in batch])
            self._moved = time.monotonic()
            self._hurried.wait(_BETWEEN_BATCHES * len(batch) / BATCH)
        if whole:
            file.delete()
        return whole

    def _files(self) -> list[str]:
        try:
            return self._folder.files()
        except OSError as error:
            if not self.known.is_set():
                log(logging.ERROR, "ebb: cannot look for saved outcomes in EBB_SPOOL: %s", error)
            return []


def _batches(saved: bytes, path: str) -> Iterator[list[tuple[slice, Outcome]]]:
    def lines(begin: int, end: int) -> int:
        return saved.count(b"\n", begin, end) - saved.count(b" \n", begin, end)

    outcomes, unread, at = parse(saved), 0, 0
    while batch := list(itertools.islice(outcomes, BATCH)):  # Counting a whole file at once would hold up baseline.
        end = batch[-1][0].stop
        unread, at = unread + lines(at, end) - len(batch), end
        yield batch
    if (unread := unread + lines(at, len(saved))) > 0:
        log(logging.ERROR, "ebb: %d outcomes in %s are damaged, and lost", unread, path)


def _strike_out(file: File, saved: bytes, places: list[slice]) -> None:
    """Puts spaces over answered outcomes, so that the next process goes on where this one ends."""
    first = places[0].start
    text = bytearray(saved[first : places[-1].stop])
    for place in places:
        text[place.start - first : place.stop - first] = b" " * (place.stop - place.start)
    with contextlib.suppress(OSError):  # They are then sent again, which is safe.
        file.overwrite(first, bytes(text))
