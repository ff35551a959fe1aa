"""One process's outcomes, from `record` until the ledger has answered for them."""

import logging
import math
import threading
import time
import weakref
from collections import deque

from ._folder import Folder
from ._guest import PerProcess, let_go, log, start
from ._ledger import ANSWER_WITHIN, Ledger
from ._leftovers import BATCH, Leftovers
from ._outcome import Outcome
from ._spool import Spool

MOST_WAITING = 100 * BATCH
_LARGEST = 1e15  # The ledger refuses a larger value, which must not keep out a later one meanwhile.
_GATHER = 0.1  # seconds for which a batch fills, and the most between two of a backlog
_EARN_A_BATCH = BATCH // 4  # new outcomes, so that a backlog goes four times as fast as they come
_RETRY = 1.0  # seconds between tries
_LOOK_EVERY = 10.0  # seconds between looks for what other processes have left
_BACKLOG_AT_EXIT = 10.0  # seconds for which an exit goes on sending a backlog
_STALL = 1.0  # seconds with no outcome taken, after which that is not worth waiting for
_LAST_POSTS, _LAST_POSTS_WITHIN = 10, 0.1  # batches, and seconds for all of them
_DISK_WITHIN = 1.0  # seconds after which sending, closing and ending go on without the disk

_senders: "PerProcess[list[weakref.ref[Sender]]]" = PerProcess(list)


class Sender:
    def __init__(self, ledger: Ledger, folder: Folder) -> None:
        self.acknowledged = self.refused = self.dropped = 0
        self._ledger, self.has_session = ledger, False
        # A caller takes the lock itself: a signal's handler that raises can leave a Condition's held.
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._waiting: dict[bytes, Outcome] = {}  # the first value of each
        # One that is to be sent again never holds up a new one.
        self._new: deque[Outcome] = deque()
        self._again: deque[tuple[float, Outcome]] = deque()  # each with the time when it is due
        self._spool, self._leftovers = Spool(folder, self._waiting), Leftovers(folder)
        self._sending, self._closed = threading.Lock(), False
        self._since_batch = 0  # outcomes recorded
        self._hurry_until = 0.0
        self._moved = 0.0  # when an outcome last found none waiting, or the ledger took one
        self._looking, self._look_now = threading.Lock(), self._leftovers.look_now
        _senders.get().append(weakref.ref(self, _senders.get().remove))

    def record(self, outcome: Outcome) -> None:
        try:
            with self._lock:
                if not self._admit(outcome):
                    return
        except BaseException:
            let_go(self._lock)
            raise
        self._spool.keep(outcome)
        if not self._sending.locked():
            if not self._looking.locked():
                self.look_for_leftovers()
            start("ebb-outcomes", self._send_all)  # If it cannot, the next record or the exit sends it.

    def _admit(self, outcome: Outcome) -> bool:
        if abs(float(outcome.value)) > _LARGEST:
            self.refused += 1
            log(logging.ERROR, "ebb: the outcome %s is refused, since it is beyond %g", float(outcome.value), _LARGEST)
            return False
        if outcome.key in self._waiting:
            return False
        self._since_batch += 1
        if self._since_batch == _EARN_A_BATCH:
            self._changed.notify_all()
        if len(self._waiting) >= MOST_WAITING:
            self.dropped += 1
            if self.dropped % BATCH == 1:
                self._log_dropped()
            if not self._again:
                return False
            # The ledger may never take this one, as when its cluster is gone.
            self._waiting.pop(self._again.popleft()[1].key, None)
        if not self._waiting:
            self._moved = time.monotonic()
        self._new.append(outcome)
        self._waiting[outcome.key] = outcome
        return True

    def _log_dropped(self) -> None:
        log(logging.ERROR, "ebb: %d outcomes were dropped, since %d awaited the ledger", self.dropped, MOST_WAITING)

    def look_for_leftovers(self) -> None:
        if not self._looking.acquire(blocking=False):
            self._look_now.set()
            return
        sender, look_now = weakref.ref(self), self._look_now
        if not start("ebb-outcomes", lambda: _keep_looking(sender, look_now)):
            self._looking.release()

    def close(self, timeout: float) -> bool:
        answered = self._await_ledger(timeout)
        self._closed = True
        self._look_now.set()
        self._spool.settle(min(max(timeout, 0), _DISK_WITHIN))
        return answered and not self.dropped

    def finish(self, patience: float) -> None:
        """Runs when the process has nothing else left to do. Its spool may end with its container."""
        began = time.monotonic()
        with self._lock:
            self._hurry(_BACKLOG_AT_EXIT)
            while len(self._waiting) > BATCH:
                if (wait := min(began + _BACKLOG_AT_EXIT, self._moved + _STALL) - time.monotonic()) <= 0:
                    break
                self._changed.wait(wait)
        self._send_all(began + patience)
        if not self._await_ledger(began + patience - time.monotonic()):
            self._post_the_rest()
        saved_in, left = self._spool.settle(_DISK_WITHIN), len(self._waiting)
        if left and saved_in:
            log(logging.WARNING, "ebb: leaving %d outcomes in %s, for the next process to send", left, saved_in)
        elif left:
            log(logging.ERROR, "ebb: ending with %d outcomes that could be neither sent nor saved", left)
        if self.dropped:
            self._log_dropped()

    def _post_the_rest(self) -> None:
        if self._looking.locked() and not self._leftovers.known.wait(_DISK_WITHIN):
            return  # They could overtake earlier values.
        self._leftovers.await_catching_up(_DISK_WITHIN)
        rest = self._first_values(list(self._waiting.values())[: _LAST_POSTS * BATCH])
        give_up = time.monotonic() + _LAST_POSTS_WITHIN
        for at in range(0, len(rest), BATCH):
            self._ledger.post_and_leave(rest[at : at + BATCH], _LAST_POSTS_WITHIN)
            if time.monotonic() > give_up:
                break

    def _await_ledger(self, timeout: float) -> bool:
        leftovers_due = time.monotonic() + min(timeout, _BACKLOG_AT_EXIT)
        with self._lock:
            self._hurry(timeout)
            answered = self._changed.wait_for(lambda: not self._waiting, max(timeout, 0))
        if self._looking.locked() and not self._closed:  # Or processes that are all brief would never send any.
            self._leftovers.hurry(leftovers_due, _STALL)
        return answered

    def _hurry(self, seconds: float) -> None:
        """Lifts the pace for someone who waits for the present backlog. The lock must be held."""
        if self._waiting:
            self._hurry_until = time.monotonic() + seconds
            self._leftovers.unpaced_until = max(self._leftovers.unpaced_until, self._hurry_until)
            self._changed.notify_all()

    def _take_batch(self, *, backlog: bool) -> list[Outcome]:
        """Lets a batch fill, and spaces those of a backlog so that it does not crowd out baseline."""

        def is_due() -> bool:
            hurried = time.monotonic() < self._hurry_until
            if backlog:
                return hurried or self._since_batch >= _EARN_A_BATCH
            return len(self._new) >= (1 if hurried else BATCH)

        with self._lock:
            self._changed.wait_for(is_due, _GATHER)
            self._since_batch, now = 0, time.monotonic()
            batch = [self._new.popleft() for _ in range(min(len(self._new), BATCH))]
            while self._again and self._again[0][0] <= now and len(batch) < BATCH:
                batch.append(self._again.popleft()[1])
            return batch

    def _send_all(self, give_up: float = math.inf) -> None:
        while self._waiting and time.monotonic() < give_up and self._sending.acquire(blocking=False):
            try:
                self._send_batches(give_up)
            finally:
                self._sending.release()

    def _send_batches(self, give_up: float) -> None:
        if self._looking.locked():
            self._leftovers.await_reading(self._leftovers.known, _DISK_WITHIN)
        backlog = False
        while self._waiting and (left := give_up - time.monotonic()) > 0:
            batch = self._take_batch(backlog=backlog)
            self._leftovers.catch_up(batch, _DISK_WITHIN)
            again = set(self._send(batch, min(left, ANSWER_WITHIN), self.has_session) if batch else ())
            backlog, due = len(batch) == BATCH, time.monotonic() + _RETRY
            with self._lock:
                for place, outcome in enumerate(batch):
                    if place in again:
                        self._again.append((due, outcome))
                    else:
                        self._waiting.pop(outcome.key, None)
                self._changed.notify_all()
                if len(again) < len(batch):
                    self._moved = time.monotonic()
                if not self._waiting:
                    self._hurry_until = self._leftovers.unpaced_until = 0.0
                if again and len(again) == len(batch):
                    self._changed.wait_for(lambda: len(self._new) >= BATCH, min(_RETRY, left))

    def _first_values(self, batch: list[Outcome]) -> list[Outcome]:
        """Keeps outcomes from overtaking values that were left over, or wait in any client of this process."""
        batch = list(map(self._leftovers.first_value, batch))
        for sender in filter(None, [each() for each in _senders.get().copy()]):
            batch = [min(each, sender._waiting.get(each.key, each)) for each in batch]
        return batch

    def _send(self, batch: list[Outcome], timeout: float = ANSWER_WITHIN, has_session: bool = True) -> list[int]:
        answer = self._ledger.send(self._first_values(batch), timeout, has_session=has_session)
        with self._lock:
            self.acknowledged += answer.acknowledged
            self.refused += answer.refused
        return answer.again

    def _look(self) -> bool:
        if not self._leftovers.known.is_set():
            self._leftovers.learn()
        return self._leftovers.send(lambda batch: not self._send(batch))


def _keep_looking(owner: "weakref.ref[Sender]", look_now: threading.Event) -> None:
    """Ends once its Sender is closed, or no longer in use."""
    retry = _RETRY
    while (sender := owner()) and not sender._closed:
        look_now.clear()
        pause, retry = (_LOOK_EVERY, _RETRY) if sender._look() else (retry, min(2 * retry, _LOOK_EVERY))
        del sender
        look_now.wait(pause)
