"""The client as a guest of real servers, which fork and end in their own ways."""

import contextlib
import http.client
import os
import signal
import socket
import subprocess
import sys

import pytest
from conftest import PATIENCE, PATIENT
from test_outcomes import until

from ebb import _wire

SERVICE = """
import asyncio, os, threading, ebb
client = (ebb.aio if os.environ["SERVER"] == "uvicorn" else ebb).Client()
request = ebb.Request(endpoint="home")
if os.environ["SERVER"] != "uvicorn":
    client.wait_for_agent(0)

def app(environ, start_response):
    if environ["PATH_INFO"] == "/alone":
        reply = client.do(request, lambda: b"base", {"heavy": bytes}).value
    else:
        client.wait_for_agent(20)
        assert client._session.process == os.getpid()
        plan = lambda: (began.set(), ebb.stage("model").unary_unary("/m")(b""))[1]
        began = threading.Event()
        reply = client.do(request, lambda: began.wait(20), {"heavy": plan}).value
        client.record("last", 1)
    start_response("200 OK", [("Content-Length", str(len(reply)))])
    return [reply]

async def asgi(scope, receive, send):
    if scope["path"] == "/alone":
        reply = (await client.do(request, lambda: asyncio.sleep(0, b"base"), {"heavy": receive})).value
    else:
        await client.wait_for_agent(20)
        plan = lambda: (began.set(), ebb.aio.stage("model").unary_unary("/m")(b""))[1]
        began = asyncio.Event()
        reply = (await client.do(request, began.wait, {"heavy": plan})).value
        client.record("last", 1)
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body", "body": reply})
"""
GUNICORN = "gunicorn service:app --bind fd://{fd} --no-control-socket"
UWSGI = "uwsgi --enable-threads --die-on-term --module service:app --http-socket fd://{fd}"
MASTER_BEGAN = "master-began"  # Until then uWSGI ignores SIGTERM, though its worker may be serving.
SERVERS = {
    "gunicorn": GUNICORN,
    "gunicorn's threads": GUNICORN + " --threads 4",
    "gunicorn's gevent": GUNICORN + " --worker-class gevent",
    "uvicorn": "uvicorn service:asgi --fd {fd} --lifespan off",
    "uwsgi": UWSGI + f" --master --hook-master-start mkdir:{MASTER_BEGAN}",
    "uwsgi with no master": UWSGI,
}


@contextlib.contextmanager
def serving(server, spool, monkeypatch, agent):
    monkeypatch.setenv("SERVER", server)
    monkeypatch.setenv("EBB_AGENT", agent.address)
    (spool / "service.py").write_text(PATIENT + SERVICE)
    with socket.create_server(("127.0.0.1", 0)) as port:
        command = SERVERS.get(server, server).format(fd=port.fileno()).split()
        caller = http.client.HTTPConnection(*port.getsockname(), timeout=PATIENCE)
        with subprocess.Popen(command, cwd=spool, pass_fds=[port.fileno()], start_new_session=True) as process:
            try:
                with contextlib.closing(caller):
                    yield caller
                until(lambda: "--master" not in command or (spool / MASTER_BEGAN).exists())
                process.terminate()
                process.wait(3 * PATIENCE)
            finally:
                if process.returncode is None:
                    os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.parametrize("server", SERVERS)
def test_a_worker_serves_a_plan_in_its_own_session_and_a_stop_keeps_its_outcomes(agent, spool, monkeypatch, server):
    with serving(server, spool, monkeypatch, agent) as caller:
        caller.request("GET", "/")
        agent.accept()
        request = agent.start_plan()
        agent.send(_wire.REPLY, agent.expect(_wire.CALL)[0], 0, "", b"scores")
        assert agent.expect(_wire.RETURN)[1].integer() == 0
        agent.result(request, "enhanced")
        assert caller.getresponse().read() == b"scores"
    assert ['"last"' in file.read_text() for file in spool.glob("*.outcomes")] == [True]


@pytest.mark.parametrize("server", [*SERVERS, GUNICORN + " --preload"])
def test_a_worker_serves_baseline_while_the_agent_is_frozen_and_once_it_has_gone(agent, spool, monkeypatch, server):
    with serving(server, spool, monkeypatch, agent) as caller:
        for _ in range(2):
            caller.request("GET", "/alone")
            assert caller.getresponse().read() == b"base"
            caller.close()
            agent.listener.close()


def test_under_gevent_a_plan_is_not_charged_for_what_runs_while_it_waits(agent):
    code = """if True:
        from gevent import monkey; monkey.patch_all()
        import ebb, sys, threading, time
        began, may_end = threading.Event(), threading.Event()

        computed = []  # All greenlets share their thread's clock.
        time.thread_time_ns, compute = lambda: sum(computed) * 1_000_000, computed.append
        ebb._session.SILENCE = ebb._threads.SILENCE = 20

        with ebb.Client(sys.argv[1]) as client:
            client.wait_for_agent(20)
            plan = lambda: (compute(20), began.set(), may_end.wait())
            client.do(ebb.Request(), lambda: (began.wait(20), compute(200), may_end.set()), {"heavy": plan})
    """
    with subprocess.Popen([sys.executable, "-c", code, agent.address]):
        agent.accept()
        request = agent.start_plan()
        agent.expect(_wire.RETURN)
        agent.result(request, "failed")
    assert agent.spent == 20e6
