"""Sends outcomes to Ebb's ledger in batches, off the request path. This folder also works by itself."""

import atexit
import base64
import multiprocessing.util
import threading
import weakref

from . import _outcome
from ._folder import Folder
from ._guest import PerProcess, will_fork_unsafely
from ._ledger import Ledger
from ._leftovers import BATCH
from ._sender import MOST_WAITING, Sender

__all__ = ["BATCH", "MOST_WAITING", "Outcomes", "token_key"]


class Outcomes:
    """Keeps each outcome in a file in the spool (EBB_SPOOL), until the ledger has answered for it.

    Any thread may use it. After a fork, each process sends the outcomes that it has recorded itself.
    What a process leaves when it ends is sent by any other with the same folder.
    """

    _AFTER_EXIT = 10.0  # seconds for which a process that ends normally keeps trying

    def __init__(self, url: str, *, cert: str | tuple[str, str] | None = None, verify: str | bool = True) -> None:
        """url is an agent's address, or a server's --http address. Under TLS, give cert and verify as to requests."""
        ledger, folder, patience = Ledger(url, cert, verify), Folder(), self._AFTER_EXIT

        def new_sender() -> Sender:
            sender = Sender(ledger, folder)
            _patience_at_exit.get()[sender] = patience
            return sender

        self._sender = PerProcess(new_sender)
        self.send_saved()

    def record(self, token: str | None, outcome: float, name: str | None = None) -> None:
        """Never waits for the ledger. A reply that was not sampled has no token, and needs no record.

        A name, such as "complaints", makes it a further outcome of the same reply.
        """
        if token:
            (sender := self._sender.get()).record(_outcome.make(token, outcome, name))
            if _ending is threading.current_thread() or will_fork_unsafely():  # No other thread will send it.
                sender.finish(self._AFTER_EXIT)

    def close(self, timeout: float = 30.0) -> bool:
        """Waits for the ledger, and returns whether it has answered for every outcome of this process's."""
        return self._sender.get().close(timeout)

    def send_saved(self) -> None:
        """Starts to send what other processes have left, which otherwise happens every 10 s. It never waits."""
        self._sender.get().look_for_leftovers()

    @property
    def acknowledged(self) -> int:
        return self._sender.get().acknowledged

    @property
    def refused(self) -> int:
        """Counts the outcomes that the ledger has refused for good."""
        return self._sender.get().refused

    @property
    def dropped(self) -> int:
        """Counts the outcomes that found too many others awaiting the ledger."""
        return self._sender.get().dropped


class AgentOutcomes(Outcomes):
    """An exit must be quick, since a server such as gunicorn starts no new worker until then."""

    _AFTER_EXIT = 0.1

    def note_session(self) -> None:
        self._sender.get().has_session = True
        self.send_saved()


def token_key(token: str | None) -> str:
    """Returns the key of a token's row in the ledger's export, for joins with your own logs. It is empty for none."""
    if not token:
        return ""
    raw, sequence = base64.urlsafe_b64decode(token + "=="), 0
    for place, byte in enumerate(raw[36 if len(raw) > 1 and raw[1] & 8 else 32 :]):
        sequence |= (byte & 0x7F) << 7 * place
        if byte < 0x80:
            return f"{int.from_bytes(raw[2:10], 'little'):016x}-{sequence}"
    raise ValueError(f"ebb: {token!r:.80} is not a reply's token")


_patience_at_exit: "PerProcess[weakref.WeakKeyDictionary[Sender, float]]" = PerProcess(weakref.WeakKeyDictionary)
_ending: threading.Thread | None = None  # the thread that ends the process


def _finish_all() -> None:
    global _ending
    first, _ending = _ending is None, threading.current_thread()
    for sender, patience in list(_patience_at_exit.get().items()) if first else ():
        sender.finish(patience)


def _watch_for_a_workers_exit(_: object = None) -> None:
    """A forked worker of multiprocessing's runs none of its parent's atexit functions."""

    def finish_last() -> None:
        me = threading.current_thread()
        while others := [t for t in threading.enumerate() if t is not me and not t.daemon and t.is_alive()]:
            others[0].join()
        _finish_all()

    def finalize() -> None:
        if threading.main_thread().is_alive():  # Some versions of Python have yet to wait for threads.
            threading.Thread(target=finish_last, name="ebb-outcomes", daemon=False).start()
        else:
            _finish_all()

    multiprocessing.util.Finalize(None, finalize, exitpriority=0)


atexit.register(_finish_all)
multiprocessing.util.register_after_fork(Outcomes, _watch_for_a_workers_exit)
if multiprocessing.parent_process():
    _watch_for_a_workers_exit()
