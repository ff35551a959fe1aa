"""The client as a guest of real servers, which fork and end in their own ways."""

import contextlib
import http.client
import socket
import subprocess
import sys

import pytest
from conftest import PATIENCE, PATIENT

from ebb import _wire

SERVICE = """
import os, ebb
client = (ebb.aio if os.environ["SERVER"] == "uvicorn" else ebb).Client()

def app(environ, start_response):
    client.wait_for_agent(20)
    client.do(ebb.Request(endpoint="home"), str, {})
    client.record("last", 1)
    start_response("200 OK", [])
    return [b"own" if client._session.process == os.getpid() else b"inherited"]

async def asgi(scope, receive, send):
    await client.wait_for_agent(20)
    await client.do(ebb.Request(endpoint="home"), receive, {})
    client.record("last", 1)
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body", "body": b"own"})
"""
SERVERS = {
    "gunicorn": "gunicorn service:app --bind fd://{fd} --no-control-socket",
    "uvicorn": "uvicorn service:asgi --fd {fd} --lifespan off",
    "uwsgi": "uwsgi --master --enable-threads --die-on-term --module service:app --http-socket fd://{fd}",
}


@pytest.mark.parametrize("server", SERVERS)
def test_a_worker_has_its_own_session_and_a_graceful_stop_keeps_its_outcomes(agent, spool, monkeypatch, server):
    monkeypatch.setenv("SERVER", server)
    monkeypatch.setenv("EBB_AGENT", agent.address)
    (spool / "service.py").write_text(PATIENT + SERVICE)
    with socket.create_server(("127.0.0.1", 0)) as port:
        command = SERVERS[server].format(fd=port.fileno()).split()
        caller = http.client.HTTPConnection(*port.getsockname(), timeout=PATIENCE)
        with subprocess.Popen(command, cwd=spool, pass_fds=[port.fileno()]) as process, contextlib.closing(caller):
            try:
                caller.request("GET", "/")
                agent.accept()
                agent.expect(_wire.BEGIN)
                assert caller.getresponse().read() == b"own"
            finally:
                process.terminate()
    assert ['"last"' in file.read_text() for file in spool.glob("*.outcomes")] == [True]


def test_under_gevent_a_plan_is_not_charged_for_what_runs_while_it_waits(agent):
    code = """if True:
        from gevent import monkey; monkey.patch_all()
        import ebb, sys, threading, time
        began, may_end = threading.Event(), threading.Event()

        def compute(seconds):
            until = time.thread_time() + seconds
            while time.thread_time() < until:
                pass

        with ebb.Client(sys.argv[1]) as client:
            client.wait_for_agent(20)
            plan = lambda: (compute(0.02), began.set(), may_end.wait())
            client.do(ebb.Request(), lambda: (began.wait(20), compute(0.2), may_end.set()), {"heavy": plan})
    """
    with subprocess.Popen([sys.executable, "-c", code, agent.address]):
        agent.accept()
        request = agent.start_plan()
        agent.expect(_wire.RETURN)
        agent.result(request, "failed")
    assert 20e6 <= agent.spent < 100e6
