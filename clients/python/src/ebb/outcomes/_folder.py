"""The folder of spool files. A writer locks all of its file, and a sender locks the first byte of a left-over one."""

import contextlib
import itertools
import logging
import os
import re
import stat
import struct
import sys
import tempfile
import time
from collections.abc import Iterator
from typing import NamedTuple

from ._guest import ForkGuard, PerProcess, log


class _Range(NamedTuple):
    start: int
    length: int  # Zero has no end.
    shared: bool = False


_TO_WRITE, _TO_SEND, _TO_READ = _Range(0, 0), _Range(0, 1), _Range(1, 1, shared=True)

if sys.platform == "win32":
    import msvcrt

    _PLAINLY, _OPEN_TO_ALL = os.O_BINARY, 0

    def _user() -> int:
        return 0

    def _lock(fd: int, _: _Range) -> None:
        msvcrt.locking(fd, msvcrt.LK_NBLCK, 1)
else:
    import fcntl

    _PLAINLY, _OPEN_TO_ALL = os.O_NOFOLLOW | os.O_NONBLOCK, stat.S_IWOTH
    _user = os.geteuid

    _F_OFD_SETLK = 37  # Some builds of Python lack its name.

    def _set_lock(fd: int, kind: int, part: _Range) -> None:
        fcntl.fcntl(fd, _F_OFD_SETLK, struct.pack("hhqqi4x", kind, os.SEEK_SET, part.start, part.length, 0))

    def _lock(fd: int, part: _Range) -> None:
        """Both kinds exclude Java's. Linux's also excludes this process's other interpreters, as under uWSGI."""
        if sys.platform == "linux":
            _set_lock(fd, fcntl.F_RDLCK if part.shared else fcntl.F_WRLCK, part)
        else:
            fcntl.lockf(fd, fcntl.LOCK_NB | (fcntl.LOCK_SH if part.shared else fcntl.LOCK_EX), part.length, part.start)


# The second and third kinds are those of 0.4, from Python and from Java.
_SPOOL_FILE = re.compile(r"\d+-[0-9a-f]+\.outcomes|[0-9a-f]{16}-\w{8}\.json|\w+_\d+-\d+\.jsonl")
_open: PerProcess[dict[object, "File"]] = PerProcess(dict)
_opening = ForkGuard()
_VAR_TMP = "/var/tmp"


class File:
    """An open spool file. Off Linux, it raises BlockingIOError if this process has it open already."""

    def __init__(self, path: str, *, new: bool = False) -> None:
        self.path, self._fd, self._opener = path, -1, os.getpid()
        # There, closing any descriptor of a file ends the process's lock on it.
        self._key = object() if sys.platform == "linux" else os.path.basename(path)
        if _open.get().setdefault(self._key, self) is not self:
            raise BlockingIOError
        try:
            if new:  # It gets its name once it is locked.
                self._open_as(path + ".part", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
                _lock(self._fd, _TO_WRITE)
                os.rename(path + ".part", path)
            else:
                self._open_as(path, os.O_RDWR)
        except BaseException:
            self.close()
            raise

    def _open_as(self, path: str, flags: int) -> None:
        """A child shares the locks of a descriptor that it has inherited, so it must be able to find that."""

        def open_and_note() -> None:
            self._fd = os.open(path, flags | _PLAINLY, 0o600)

        _opening.run(open_and_note)

    def claim(self) -> bool:
        """Reports whether the file is left over, and if so keeps other processes from sending it."""
        return self._try_lock(_TO_SEND)

    def is_left_over(self) -> bool:
        """Reports whether the file has no writer. Another process may be sending it."""
        return self._try_lock(_TO_READ)

    def _try_lock(self, part: _Range) -> bool:
        try:
            _lock(self._fd, part)
        except (BlockingIOError, PermissionError):
            return False
        return True

    def size(self) -> int:
        return os.fstat(self._fd).st_size

    def read(self) -> bytes:
        with open(self._fd, "rb", buffering=0, closefd=False) as file:
            return file.readall()

    def append(self, data: bytes) -> None:
        while data:
            data = data[os.write(self._fd, data) :]

    def overwrite(self, at: int, data: bytes) -> None:
        """Keeps the time of the file's last record, by which files are ordered."""
        before = os.fstat(self._fd)
        os.lseek(self._fd, at, os.SEEK_SET)
        self.append(data)
        os.utime(self.path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def delete(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self.path)

    def close(self) -> None:
        if sys.platform == "linux" and self._fd >= 0 and self._opener == os.getpid():
            with contextlib.suppress(OSError):  # A fork that ran no hooks may have kept the descriptor.
                _set_lock(self._fd, fcntl.F_UNLCK, _TO_WRITE)
        fd, self._fd = self._fd, -1
        if fd >= 0:
            with contextlib.suppress(OSError):
                os.close(fd)
        _open.get().pop(self._key, None)


def _close_inherited() -> None:
    """A child would keep its parent's files locked, and so unsent, after the parent's end."""
    for files in _open.inherited():
        for file in list(files.values()):
            file.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited)


class _Place(NamedTuple):
    path: str
    stated: bool = False  # by the user
    public: bool = False  # Any user can take its name, so it must be a folder of this one's own, and no link.

    def folders(self, *, make: bool = False) -> Iterator[str]:
        if make:
            os.makedirs(os.path.dirname(self.path) if self.public else self.path, 0o700, exist_ok=True)
        if not self.public:
            yield self.path
            return
        for taken in itertools.count():
            path = self.path + (f".{taken}" if taken else "")
            if make:
                with contextlib.suppress(FileExistsError):
                    os.mkdir(path, 0o700)
            if stat.S_ISDIR((found := os.lstat(path)).st_mode) and found.st_uid == _user():
                yield path

    def files(self) -> Iterator[tuple[int, str]]:
        """Gives each with the time of its last record. Where anyone may write, it takes only this user's."""
        with contextlib.suppress(FileNotFoundError if self.stated else OSError):
            for folder in map(os.path.realpath, self.folders()):  # Two places may be one folder.
                public = os.stat(folder).st_mode & _OPEN_TO_ALL
                for name in filter(None, map(_SPOOL_FILE.fullmatch, os.listdir(folder))):
                    with contextlib.suppress(FileNotFoundError):
                        file = os.lstat(path := os.path.join(folder, name[0]))
                        if stat.S_ISREG(file.st_mode) and (file.st_uid == _user() or not public):
                            yield file.st_mtime_ns, path


class Folder:
    """EBB_SPOOL, or else the first of the user's state folder, /var/tmp and the temporary folder that can be written.

    Files in any of them are sent, whichever is in use.
    """

    def __init__(self) -> None:
        own = f"ebb-outcomes-{_user()}"
        state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        self._defaults = [_Place(os.path.join(state, "ebb", "outcomes"))] if os.path.isabs(state) else []
        self._defaults += [_Place(os.path.join(each, own), public=True) for each in (_VAR_TMP, _temporary())]
        stated = os.environ.get("EBB_SPOOL")
        self._to_write = [_Place(os.path.abspath(stated), stated=True)] if stated else self._defaults
        self._warned = False

    def new_file(self) -> File:
        def new_in(place: _Place) -> File:
            name = f"{time.time_ns() // 1000}-{os.urandom(8).hex()}.outcomes"
            return File(os.path.join(next(place.folders(make=True)), name), new=True)

        *better, last = self._to_write
        for place in better:
            try:
                return new_in(place)
            except OSError as error:
                if os.path.lexists(place.path):
                    self._warn("ebb: outcomes wait elsewhere, after %s. Set EBB_SPOOL", error)
        file = new_in(last)
        if better:
            self._warn("ebb: outcomes wait in %s, which a restart may empty. Set EBB_SPOOL", last.path)
        return file

    def _warn(self, message: str, about: object) -> None:
        if not self._warned:
            self._warned = True
            log(logging.WARNING, message, about)

    def files(self) -> list[str]:
        """Lists the files by their last records."""
        found = {file for place in {*self._to_write, *self._defaults} for file in place.files()}
        return [path for _, path in sorted(found)]


def _temporary() -> str:
    """Is not for a background thread: a fork would leave tempfile's lock held for ever in the child."""
    try:
        return tempfile.gettempdir()
    except OSError:  # None can be written. The first outcome logs that.
        return "/tmp"
