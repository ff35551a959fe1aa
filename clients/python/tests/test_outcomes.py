import http.server
import json
import multiprocessing
import subprocess
import sys
import threading
import time

import pytest
from conftest import PATIENCE

from ebb import Outcomes, outcomes


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\n\r\n")
        self.rfile.read()

    def do_POST(self):
        batch = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["outcomes"]
        self.server.tokens += [outcome["token"] for outcome in batch]
        self.server.last = batch
        status, body = self.server.answers.pop(0) if self.server.answers else (200, {"refused": []})
        foreign = [i for i, outcome in enumerate(batch) if outcome["token"] in self.server.foreign]
        if foreign:
            status = 503 if len(foreign) == len(batch) else 200
            body = {"refused": [{"index": i, "error": "foreign", "retry": True} for i in foreign]}
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def ledger(monkeypatch):
    monkeypatch.setattr(outcomes, "_RETRY", 0.001)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.tokens, server.answers = f"http://127.0.0.1:{server.server_port}", [], []
        server.foreign = set()
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def test_each_process_of_a_fork_sends_its_own_outcomes_even_with_no_close(ledger):
    recorder = Outcomes(ledger.url)
    recorder.record("parent", 1)
    child = multiprocessing.get_context("fork").Process(target=recorder.record, args=("child", 1))
    child.start()
    child.join()
    assert recorder.close()
    assert sorted(ledger.tokens) == ["child", "parent"]


def test_an_outcome_that_is_recorded_as_python_ends_is_sent(ledger):
    code = "import atexit, ebb, sys; atexit.register(ebb.Outcomes(sys.argv[1]).record, 'last', 1)"
    subprocess.run([sys.executable, "-c", code, ledger.url], check=True)
    assert ledger.tokens == ["last"]


def test_an_outcome_is_sent_until_the_ledger_has_given_its_last_word(ledger):
    refusal = {"index": 0, "error": "no"}
    ledger.answers = [(503, {}), (200, "a proxy's page"), (200, {"refused": [refusal | {"retry": True}]})]
    ledger.answers.append((200, {"refused": [refusal]}))
    recorder = Outcomes(ledger.url)
    recorder.record("t", 1)
    assert recorder.close()
    assert (ledger.tokens, recorder.acknowledged, recorder.refused) == (["t"] * 4, 0, 1)


def test_a_named_outcome_has_a_shape_that_an_older_server_refuses_and_is_then_sent_again(ledger):
    ledger.answers = [(400, {"error": "outcomes[0].outcome is missing"})]
    recorder = Outcomes(ledger.url)
    recorder.record("t", 1, name="clicks")
    assert recorder.close()
    assert (ledger.tokens, ledger.last) == (["t", "t"], [{"token": "t", "name": "clicks", "value": 1}])


def test_close_reports_an_outcome_that_was_dropped(ledger, monkeypatch):
    monkeypatch.setattr(outcomes, "MOST_WAITING", 0)
    recorder = Outcomes(ledger.url)
    recorder.record("t", 1)
    assert not recorder.close()


def test_foreign_tokens_hold_up_no_others(ledger):
    ledger.foreign.add("foreign")
    recorder, give_up = Outcomes(ledger.url), time.monotonic() + PATIENCE
    for token in ["foreign"] * 2 * outcomes.BATCH + ["own"]:
        recorder.record(token, 1)
    while not recorder.acknowledged and time.monotonic() < give_up:
        time.sleep(0.01)
    acknowledged = recorder.acknowledged
    ledger.foreign.clear()
    assert recorder.close() and acknowledged == 1


def test_a_backlog_waits_for_its_time_for_new_outcomes_or_for_close(ledger, monkeypatch):
    recorder, batch = Outcomes(ledger.url), outcomes.BATCH

    def record(count):
        for _ in range(count):
            recorder.record("t", 1)

    def stops_at(count):
        reached = recorder._changed.wait_for(lambda: recorder.acknowledged >= count, PATIENCE)
        return reached and not recorder._changed.wait_for(lambda: recorder.acknowledged > count, 0.2)

    monkeypatch.setattr(outcomes, "_GATHER", 10 * PATIENCE)
    monkeypatch.setattr(outcomes.time, "sleep", lambda _: None)  # The first batch need not fill.
    with recorder._changed:
        record(5 * batch)
        assert stops_at(batch)
        record(batch // 4)
        assert stops_at(2 * batch)
    assert recorder.close(PATIENCE)


def test_a_saved_backlog_is_paced_too(ledger, spool):
    recorder, began = Outcomes(ledger.url), time.monotonic()
    recorder._spool.save([{"token": "t", "outcome": 1}] * 6 * outcomes.BATCH)
    recorder.send_saved()
    await_empty(spool)
    assert recorder.acknowledged == 6 * outcomes.BATCH and time.monotonic() - began >= 5 * outcomes._GATHER


def test_background_threads_import_nothing_so_a_fork_finds_no_module_locked(ledger):
    code = """if True:
        import ebb, sys, threading
        def audit(event, args):
            if event == "import" and threading.current_thread() is not threading.main_thread():
                print(args[0])
        sys.addaudithook(audit)
        with ebb.Client(sys.argv[1]) as client:
            client.record("t", 1)
    """
    ledger.answers = [(503, {})]
    assert subprocess.check_output([sys.executable, "-c", code, ledger.url.removeprefix("http://")]) == b""


def record_after_main(url):
    recorder, senders = Outcomes(url), set()
    sys.addaudithook(lambda event, _: event == "socket.connect" and senders.add(threading.current_thread()))

    def serve():
        threading.main_thread().join()
        recorder.record("t", 1)
        recorder.record("after a wait" if threading.current_thread() in senders else "at once", 1)

    threading.Thread(target=serve).start()


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_thread_that_outlives_main_never_waits_to_record_and_loses_nothing(ledger, method):
    process = multiprocessing.get_context(method).Process(target=record_after_main, args=(ledger.url,))
    process.start()
    process.join()
    assert ledger.tokens == ["t", "at once"]


@pytest.mark.parametrize("state", ["dead", "frozen"])
def test_an_exit_waits_for_no_agent_and_leaves_its_outcomes_with_a_frozen_one(agent, state):
    if state == "dead":
        agent.listener.close()
    code = "import ebb, sys; ebb.outcomes._GATHER = 60; ebb.aio.Client(sys.argv[1]).record('last', 1)"
    subprocess.run([sys.executable, "-c", code, agent.address], check=True, timeout=outcomes._AFTER_EXIT)
    if state == "frozen":
        with agent.listener.accept()[0] as conn, conn.makefile("rb") as sent:
            assert b'"last"' in sent.read()


@pytest.mark.parametrize("connect", ["ebb.Client(at)", "asyncio.run(ebb.aio.Client(at).wait_for_agent())"])
def test_an_agent_that_restarts_gets_the_outcomes_of_a_process_that_ended_meanwhile(spool, connect):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler, bind_and_activate=False) as agent:
        agent.tokens, agent.answers, agent.foreign = [], [], set()
        agent.server_bind()
        start = f"import asyncio, ebb, sys; at = '127.0.0.1:{agent.server_port}'; "
        subprocess.run([sys.executable, "-c", start + "ebb.aio.Client(at).record('last', 1)"], check=True)
        agent.server_activate()
        threading.Thread(target=agent.serve_forever, args=(0.01,)).start()
        with subprocess.Popen([sys.executable, "-c", f"{start}{connect}; sys.stdin.read()"], stdin=subprocess.PIPE):
            await_empty(spool)
        agent.shutdown()
    assert set(agent.tokens) == {"last"} and not any(spool.iterdir())


def await_empty(folder):
    give_up = time.monotonic() + PATIENCE
    while any(folder.iterdir()) and time.monotonic() < give_up:
        time.sleep(0.01)


def test_what_a_ledger_did_not_take_before_an_exit_goes_only_to_that_ledger_later(ledger, spool):
    ledger.foreign.add("old")
    code = "import ebb, sys; ebb.outcomes._AFTER_EXIT = 0; r = ebb.Outcomes(sys.argv[1]); r.record('old', 1)"
    subprocess.run([sys.executable, "-c", code, ledger.url], check=True)
    assert any(spool.iterdir()) and not Outcomes(ledger.url + "/other")._spool.files()
    ledger.foreign.clear()
    ledger.tokens.clear()
    Outcomes(ledger.url).record("new", 1)
    await_empty(spool)
    assert ledger.tokens == ["new", "old"]
