"""An agent that each test plays by hand, for moments that a real one cannot be made to meet."""

import socket
import struct
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import ebb
from ebb import _wire
from ebb.outcomes import _folder

PATIENCE = 20  # It only ends a test that has failed.
SCOPE = 77
# A test's machine may be as slow as a disk or an agent that hangs. This begins the code of a test's process.
PATIENT = (
    "import ebb; from ebb.outcomes import _sender, _spool; "
    f"_spool._USUAL_WAIT = _spool._LONGEST_WAIT = _sender._DISK_WITHIN = {PATIENCE}; "
    f"ebb._session.SILENCE = ebb._threads.SILENCE = ebb.aio.SILENCE = {PATIENCE}; "
)


class Agent:
    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.settimeout(PATIENCE)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets = [self.listener]
        self.spent = 0
        self.gives_turns, self.turns_are_refused = True, False

    def accept(self):
        self.conn, _ = self.listener.accept()
        self.conn.settimeout(PATIENCE)
        self.frames = self.conn.makefile("rb")
        self.sockets += [self.conn, self.frames]
        assert self.frames.read(len(_wire.GREETING)) == _wire.GREETING
        self.conn.sendall(b"HTTP/1.1 101 Switching Protocols\r\n\r\n")

    def expect(self, wanted):
        """Skips to a frame of one kind, and returns its id and fields."""
        while True:
            length, kind, ident = _wire.HEAD.unpack(self.frames.read(_wire.HEAD.size))
            body = bytearray(self.frames.read(length - 8))
            if (kind, ident) == (_wire.SPENT, SCOPE):
                self.spent += _wire.Fields(body, 0).integer()
            if kind == _wire.WORK and body[8] == _wire.STORE_READ and self.gives_turns:
                self.send(_wire.REPLY, ident, *((8, "busy") if self.turns_are_refused else (0, "")), b"")
            if kind == wanted:
                return ident, _wire.Fields(body, 0)

    def send(self, kind, ident, *fields):
        encode = {float: struct.Struct("<d").pack, int: struct.Struct("<q").pack, str: _wire.text, bytes: _wire.blob}
        self.conn.sendall(_wire.frame(kind, ident, b"".join(encode[type(f)](f) for f in fields)))

    def start_plan(self, cutoff=PATIENCE, max_wait=0, plan="heavy"):
        request, _ = self.expect(_wire.BEGIN)
        self.send(_wire.HOLD, request, int(cutoff * 1e9), int(max_wait * 1e9), plan, "held token", 0.5)
        self.send(_wire.RUN, request, SCOPE, plan)
        return request

    def result(self, request, reason, error="", patience=0):
        explained = 0, 0, 0.5, "", ""
        self.send(_wire.RESULT, request, int(patience * 1e9), "", reason, "heavy", error, "last token", *explained)


@pytest.fixture
def temporary(monkeypatch):
    """Is a temporary folder with no outcomes of the machine's own."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        monkeypatch.setenv("TMPDIR", folder)
        monkeypatch.setattr(tempfile, "tempdir", folder)
        yield Path(folder)


@pytest.fixture(autouse=True)
def spool(tmp_path, monkeypatch, temporary):
    monkeypatch.setenv("EBB_SPOOL", str(tmp_path))
    monkeypatch.setenv("XDG_STATE_HOME", str(temporary / "state"))
    monkeypatch.setattr(_folder, "_VAR_TMP", str(temporary / "var"))
    return tmp_path


@pytest.fixture
def agent(monkeypatch):
    for module in ebb._session, ebb._threads, ebb.aio:
        monkeypatch.setattr(module, "SILENCE", PATIENCE)
    agent = Agent()
    yield agent
    for each in agent.sockets:
        each.close()


@pytest.fixture
def meanwhile():
    with ThreadPoolExecutor() as threads:
        yield threads.submit


@pytest.fixture
def client(agent):
    """Its requests wait for the agent's first word, so that no test races baseline."""
    with ebb.Client(agent.address) as client:
        agent.accept()
        assert client.wait_for_agent(PATIENCE)
        agent.result(0, "", patience=PATIENCE)
        yield client
