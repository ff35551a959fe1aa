import contextlib
import errno
import http.server
import itertools
import json
import multiprocessing
import os
import shutil
import ssl
import subprocess
import sys
import threading
import time
import types
from pathlib import Path

import pytest
from conftest import PATIENCE, PATIENT

from ebb import Outcomes, outcomes
from ebb.outcomes import _folder, _leftovers, _outcome, _sender, _spool


class Ledger(http.server.ThreadingHTTPServer):
    def server_bind(self):
        super().server_bind()
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.tokens, self.all, self.answers, self.foreign = [], [], [], set()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\n\r\n")
        self.rfile.read()

    def do_POST(self):
        batch = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["outcomes"]
        self.server.tokens += [outcome["token"] for outcome in batch]
        self.server.all += batch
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
    monkeypatch.setattr(_sender, "_RETRY", 0.001)
    with Ledger(("127.0.0.1", 0), Handler) as server:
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
    monkeypatch.setattr(_sender, "MOST_WAITING", 0)
    recorder = Outcomes(ledger.url)
    recorder.record("t", 1)
    assert not recorder.close()


def test_foreign_tokens_hold_up_no_others(ledger):
    ledger.foreign.update(foreign := [f"foreign{i}" for i in range(2 * outcomes.BATCH)])
    recorder, give_up = Outcomes(ledger.url), time.monotonic() + PATIENCE
    for token in [*foreign, "own"]:
        recorder.record(token, 1)
    while not recorder.acknowledged and time.monotonic() < give_up:
        time.sleep(0.01)
    acknowledged = recorder.acknowledged
    ledger.foreign.clear()
    assert recorder.close() and acknowledged == 1


def test_outcomes_that_the_ledger_never_takes_make_room_for_new_ones(ledger, monkeypatch):
    monkeypatch.setattr(_sender, "MOST_WAITING", 3 * outcomes.BATCH)
    ledger.foreign.update(foreign := [f"foreign{i}" for i in range(3 * outcomes.BATCH)])
    recorder = Outcomes(ledger.url)
    for token in foreign:
        recorder.record(token, 1)
    until(lambda: foreign[-1] in ledger.tokens)
    recorder.record("own", 1)
    until(lambda: recorder.acknowledged)
    ledger.foreign.clear()
    assert not recorder.close() and recorder.dropped == 1


def test_junk_keeps_out_no_sound_outcome(ledger):
    recorder = Outcomes(ledger.url)
    with recorder._sender.get()._changed:  # They are all one batch.
        for junk in range(400):
            recorder.record(f"{junk}" + "\u00e9" * 2000, 1)
        recorder.record("t", 1e300)
        recorder.record("t", 2)
    assert recorder.close() and ledger.last[-1] == {"token": "t", "outcome": 2}
    assert len(json.dumps(ledger.last)) < 4 << 20


def test_a_backlog_waits_for_its_time_for_new_outcomes_or_for_close(ledger, monkeypatch):
    recorder, batch, tokens = Outcomes(ledger.url), outcomes.BATCH, map(str, itertools.count())
    changed = recorder._sender.get()._changed

    def record(count):
        for _ in range(count):
            recorder.record(next(tokens), 1)

    def stops_at(count):
        reached = changed.wait_for(lambda: recorder.acknowledged >= count, PATIENCE)
        return reached and not changed.wait_for(lambda: recorder.acknowledged > count, 0.2)

    monkeypatch.setattr(_sender, "_GATHER", 10 * PATIENCE)
    with changed:
        record(5 * batch)
        assert stops_at(batch)
        record(batch // 4)
        assert stops_at(2 * batch)
    assert recorder.close(PATIENCE)


def test_a_saved_backlog_is_paced_too(ledger, spool):
    (spool / "1-a.outcomes").write_text('1 {"token":"t","outcome":1}\n' * 6 * outcomes.BATCH)
    began, recorder = time.monotonic(), Outcomes(ledger.url)
    await_empty(spool)
    assert recorder.acknowledged == 6 * outcomes.BATCH and time.monotonic() - began >= 5 * _sender._GATHER


def save(path, tokens):
    path.write_text("".join(f'1 {{"token":"{token}","outcome":1}}\n' for token in tokens))


def test_close_sends_a_saved_backlog_at_once(ledger, spool, monkeypatch):
    monkeypatch.setattr(_leftovers, "_BETWEEN_BATCHES", 10 * PATIENCE)
    for name in "_STALL", "_BACKLOG_AT_EXIT":
        monkeypatch.setattr(_sender, name, PATIENCE)
    save(spool / "1-b.outcomes", range(3 * outcomes.BATCH))
    assert Outcomes(ledger.url).close() and len(ledger.tokens) == 3 * outcomes.BATCH and not any(spool.iterdir())


def test_a_saved_backlog_goes_on_where_the_last_process_has_left_it(spool, caplog):
    def batches_sent(*answers):
        def send(batch):
            sent.append((json.loads(batch[0].json())["token"], len(batch)))
            return answers[len(sent) - 1]

        sent = []
        with contextlib.suppress(IndexError):  # The process ends there.
            _leftovers.Leftovers(_folder.Folder()).send(send)
        return sent

    batch = outcomes.BATCH
    save(spool / "1-c.outcomes", range(3 * batch + 1))
    save(spool / "2-c.outcomes", ["later"])
    first, second, third, rest = ("0", batch), (f"{batch}", batch), (f"{2 * batch}", batch), (f"{3 * batch}", 1)
    assert batches_sent(True, False, True) == [first, second, third, rest]
    assert batches_sent(True, True, True) == [second, rest, ("later", 1)]
    assert not any(spool.iterdir()) and "damaged" not in caplog.text


def test_files_go_in_the_order_of_their_last_records_also_once_one_is_partly_sent(spool):
    for made, count, last_record in (2, 2 * outcomes.BATCH, 3), (1, 1, 4):
        save(path := spool / f"{made}-d.outcomes", range(count))
        os.utime(path, (last_record, last_record))
    answers = iter([True, False, False])
    _leftovers.Leftovers(_folder.Folder()).send(lambda _: next(answers))
    assert [Path(path).name for path in _folder.Folder().files()] == ["2-d.outcomes", "1-d.outcomes"]


@pytest.mark.parametrize("began", [True, False], ids=["one was there at the start", "both are new"])
def test_a_running_process_sends_the_first_value_in_files_that_others_leave(spool, began):
    first, later = spool / "1-d.outcomes", spool / "2-d.outcomes"
    save(first, [])
    if not began:
        first.unlink()
    leftovers, sent = _leftovers.Leftovers(_folder.Folder()), []
    leftovers.learn()
    for path, line, last_record in (
        (first, b'1 {"token":"t","outcome":1}', 4),
        (later, b'2 {"token":"t","outcome":2}', 3),
    ):
        path.write_bytes(line + b"\n")
        os.utime(path, (last_record, last_record))
    assert leftovers.send(lambda batch: not sent.extend(leftovers.first_value(each).value for each in batch))
    assert sent == [b"1", b"1"]


@pytest.mark.parametrize(("other", "want"), [("sends", b"1"), ("reads", b"1"), ("writes", b"2")])
def test_the_first_value_is_read_from_any_file_that_has_no_writer(spool, other, want):
    code = """if True:
        import sys
        from ebb.outcomes._folder import File
        path, does = sys.argv[1:]
        file = File(path, new=True)
        file.append(b'1 {"token":"t","outcome":1}\\n')
        if does != "writes":
            file.close()
            assert File(path).claim() if does == "sends" else File(path).is_left_over()
        print(flush=True)
        sys.stdin.read()
    """
    leftovers, sent = _leftovers.Leftovers(_folder.Folder()), []
    leftovers.learn()
    command = [sys.executable, "-c", code, spool / "1-d.outcomes", other]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        (spool / "2-d.outcomes").write_bytes(b'2 {"token":"t","outcome":2}\n')
        assert leftovers.send(lambda batch: not sent.extend(leftovers.first_value(each).value for each in batch))
    assert sent == [want] * (2 if other == "reads" else 1)


@pytest.mark.skipif(sys.platform != "linux", reason="Only on Linux can a process open a locked file twice.")
def test_the_first_value_is_read_from_a_file_that_another_client_of_the_process_is_sending(spool):
    leftovers, sent = _leftovers.Leftovers(_folder.Folder()), []
    leftovers.learn()
    save(first := spool / "1-d.outcomes", ["t"])
    (spool / "2-d.outcomes").write_bytes(b'2 {"token":"t","outcome":2}\n')
    with contextlib.closing(_folder.File(str(first))) as others:
        others.claim()
        leftovers.send(lambda batch: not sent.extend(leftovers.first_value(each).value for each in batch))
    assert sent == [b"1"]


@pytest.mark.parametrize("later", ["another client", "a left file"])
def test_a_later_value_does_not_overtake_one_that_waits_in_the_process(ledger, spool, later):
    with Ledger(("127.0.0.1", 0), Handler) as away:
        threading.Thread(target=away.serve_forever, args=(0.01,)).start()
        away.foreign.add("t")
        save(spool / "1-d.outcomes", ["at the start"])
        second = Outcomes(ledger.url)
        await_empty(spool)
        (first := Outcomes(away.url)).record("t", 1)
        if later == "another client":
            second.record("t", 2)
        else:
            (spool / "part").write_bytes(_outcome.make("t", 2, None).line())
            (spool / "part").rename(spool / "2-d.outcomes")
        until(lambda: second.send_saved() or "t" in ledger.tokens)
        away.foreign.clear()
        assert first.close() and second.close()
        away.shutdown()
    assert {each["outcome"] for each in ledger.all + away.all} == {1}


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
    code = "import ebb, sys; ebb.outcomes._sender._GATHER = 60; ebb.aio.Client(sys.argv[1]).record('last', 1)"
    subprocess.run([sys.executable, "-c", PATIENT + code, agent.address], check=True, timeout=Outcomes._AFTER_EXIT)
    if state == "frozen":
        with agent.listener.accept()[0] as conn, conn.makefile("rb") as sent:
            assert b'"last"' in sent.read()


@pytest.mark.parametrize("connect", ["ebb.Client(at)", "asyncio.run(ebb.aio.Client(at).wait_for_agent())"])
def test_an_agent_that_restarts_gets_the_outcomes_of_a_process_that_ended_meanwhile(spool, connect):
    with Ledger(("127.0.0.1", 0), Handler, bind_and_activate=False) as agent:
        agent.server_bind()
        start = f"{PATIENT}import asyncio, sys; at = '127.0.0.1:{agent.server_port}'; "
        subprocess.run([sys.executable, "-c", start + "ebb.aio.Client(at).record('last', 1)"], check=True)
        agent.server_activate()
        threading.Thread(target=agent.serve_forever, args=(0.01,)).start()
        with subprocess.Popen([sys.executable, "-c", f"{start}{connect}; sys.stdin.read()"], stdin=subprocess.PIPE):
            await_empty(spool)
        agent.shutdown()
    assert set(agent.tokens) == {"last"} and not any(spool.iterdir())


def test_an_exit_sends_a_backlog_for_as_long_as_the_ledger_takes_it(ledger, spool):
    code = f"""if True:
        import ebb, sys
        ebb.outcomes._sender._STALL = ebb.outcomes._sender._BACKLOG_AT_EXIT = {10 * PATIENCE}
        ebb.outcomes._sender._GATHER = ebb.outcomes._sender._EARN_A_BATCH = 100_000
        ebb.outcomes._spool._MOST_CREDIT = 0
        client = ebb.aio.Client(sys.argv[1])
        for token in range(100_000):
            client.record(str(token), 1)
    """
    subprocess.run([sys.executable, "-c", code, ledger.url.removeprefix("http://")], check=True)
    until(lambda: len(set(ledger.tokens)) == 100_000)


def test_an_exit_posts_what_waits_behind_an_unanswered_batch(agent):
    code = "import ebb, sys; c = ebb.aio.Client(sys.argv[1]); c.record('first', 1); input(); c.record('last', 1)"
    with subprocess.Popen([sys.executable, "-c", PATIENT + code, agent.address], stdin=subprocess.PIPE) as process:
        agent.sockets.append(agent.listener.accept()[0])
        process.communicate(b"\n")
    with agent.listener.accept()[0] as conn, conn.makefile("rb") as sent:
        assert b'"last"' in sent.read()


def until(done):
    give_up = time.monotonic() + PATIENCE
    while not done():
        assert time.monotonic() < give_up
        time.sleep(0.01)


def await_empty(folder):
    until(lambda: not any(folder.iterdir()))


def record_and_end(url, ending):
    start = "import ebb, os, sys; ebb.Outcomes._AFTER_EXIT = 0; ebb.Outcomes(sys.argv[1]).record('old', 1); "
    subprocess.run([sys.executable, "-c", PATIENT + start + ending, url], env=os.environ | {"EBB_CLUSTER": "old"})


@pytest.mark.parametrize("ending", ["pass", "os._exit(0)", "os.kill(os.getpid(), 15)", "os.kill(os.getpid(), 9)"])
def test_what_a_process_leaves_is_sent_by_one_with_another_address_that_records_nothing(agent, ledger, spool, ending):
    record_and_end("http://" + agent.address, ending)
    ledger.answers = [(503, {}), (200, {"refused": [{"index": 0, "error": "foreign", "retry": True}]})]
    recorder = Outcomes(ledger.url)
    await_empty(spool)
    assert (ledger.tokens, recorder.acknowledged) == (["old"] * 3, 1)


def test_a_later_value_does_not_overtake_one_that_is_to_be_sent_again(ledger):
    ledger.foreign.add("t")
    recorder = Outcomes(ledger.url)
    recorder.record("t", 1)
    until(lambda: ledger.tokens)
    recorder.record("t", 2)
    ledger.foreign.clear()
    assert recorder.close() and {outcome["outcome"] for outcome in ledger.all} == {1}


def test_a_later_value_does_not_overtake_an_earlier_processes(agent, ledger, monkeypatch):
    monkeypatch.setattr(_sender, "_DISK_WITHIN", PATIENCE)
    record_and_end("http://" + agent.address, "pass")
    recorder = Outcomes(ledger.url)
    recorder.record("old", 2)
    assert recorder.close() and {outcome["outcome"] for outcome in ledger.all} == {1}


@pytest.fixture
def idle_recorder(ledger, spool, monkeypatch):
    """It has looked at the folder, and will not do so again by itself."""
    for name in "_LOOK_EVERY", "_STALL", "_BACKLOG_AT_EXIT", "_DISK_WITHIN":
        monkeypatch.setattr(_sender, name, 10 * PATIENCE)
    save(spool / "1-e.outcomes", ["at the start"])
    recorder = Outcomes(ledger.url)
    await_empty(spool)
    ledger.all.clear()
    return recorder


def test_close_sends_what_others_have_left_since_the_last_look(ledger, spool, idle_recorder):
    save(spool / "2-e.outcomes", ["since"])
    assert idle_recorder.close() and ledger.all == [{"token": "since", "outcome": 1}] and not any(spool.iterdir())


def test_a_later_value_does_not_overtake_one_that_was_left_since_the_last_look(ledger, spool, idle_recorder):
    save(spool / "2-e.outcomes", ["t"])
    idle_recorder.record("t", 2)
    until(lambda: idle_recorder.acknowledged == 2)
    assert idle_recorder.close() and ledger.all == [{"token": "t", "outcome": 1}] * 2


def test_an_exits_last_posts_wait_for_the_first_values_that_are_being_read(spool, idle_recorder, monkeypatch):
    sender, later, posted = idle_recorder._sender.get(), _outcome.make("t", 2, None), []
    save(spool / "2-e.outcomes", ["t"])
    with monkeypatch.context() as patch:
        reading = types.SimpleNamespace(wait=lambda _: not sender._leftovers.learn())
        patch.setattr(sender._leftovers, "_caught_up", reading)
        patch.setattr(sender._ledger, "post_and_leave", lambda batch, _: posted.extend(batch))
        patch.setitem(sender._waiting, later.key, later)
        sender._post_the_rest()
    assert [each.value for each in posted] == [b"1"] and idle_recorder.close()


def test_a_folder_that_hangs_holds_up_only_one_batch(ledger, idle_recorder, monkeypatch):
    mended, listings = threading.Event(), []
    monkeypatch.setattr(_folder.Folder, "files", lambda folder: (listings.append(folder), mended.wait(), [])[2])
    monkeypatch.setattr(_sender, "_DISK_WITHIN", 0.01)
    try:
        for sent in 2, 3, 4:
            idle_recorder.record(str(sent), 1)
            until(lambda sent=sent: idle_recorder.acknowledged == sent)
        assert listings.count(idle_recorder._sender.get()._leftovers._folder) <= 1
    finally:
        mended.set()
    assert idle_recorder.close()


def test_reading_a_left_file_keeps_the_interpreter_from_baseline_only_briefly(spool, monkeypatch):
    leftovers, known, sleep = _leftovers.Leftovers(_folder.Folder()), [0], time.sleep

    def pause(seconds):
        if threading.current_thread() is not threading.main_thread():
            return sleep(seconds)
        known.append(len(leftovers._earliest))

    save(spool / "1-f.outcomes", range(2000))
    monkeypatch.setattr(time, "sleep", pause)
    leftovers.learn()
    assert known[-1] == 2000 and max(after - before for before, after in itertools.pairwise(known)) <= 50


def test_a_batch_waits_for_first_values_as_long_as_they_are_being_read():
    leftovers, waits = _leftovers.Leftovers(_folder.Folder()), []

    def wait(seconds):
        waits.append(seconds)
        leftovers._give_way()
        return len(waits) == 3

    leftovers.await_reading(types.SimpleNamespace(wait=wait), PATIENCE)
    assert len(waits) == 3


@pytest.mark.parametrize("new", [False, True])
def test_a_child_that_is_forked_as_a_file_is_opened_does_not_keep_it_locked(spool, new):
    code = f"""if True:
        import os, sys, threading
        from ebb.outcomes import _folder, _guest
        _guest._FORK_WAITS = {PATIENCE}
        opened, forking, forked, real_open = threading.Event(), threading.Event(), threading.Event(), os.open
        os.open = lambda *args: (real_open(*args), opened.set(), forking.wait())[0]
        os.register_at_fork(before=forking.set)

        def hold():
            file = _folder.File(sys.argv[1], new={new})
            forked.wait()
            assert {new} or file.claim()

        (thread := threading.Thread(target=hold)).start()
        opened.wait()
        if os.fork():
            forked.set()
            thread.join()
        else:
            print(flush=True)
            sys.stdin.read()
        os._exit(0)
    """
    path = spool / "1-f.outcomes"
    if not new:
        save(path, ["t"])
    with subprocess.Popen([sys.executable, "-c", code, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() and parent.wait(PATIENCE) == 0
        with contextlib.closing(_folder.File(str(path))) as file:
            assert file.claim()


def test_a_file_that_is_closed_is_unlocked_whoever_else_has_its_descriptor(spool):
    file = _folder.File(path := str(spool / "1-f.outcomes"), new=True)
    with open(os.dup(file._fd), "wb"):
        file.close()
        with contextlib.closing(_folder.File(path)) as again:
            assert again.claim()


def test_a_file_that_stays_leaves_room_for_later_first_values(spool, monkeypatch):
    monkeypatch.setattr(_leftovers, "_MOST_KNOWN", 3)
    leftovers = _leftovers.Leftovers(_folder.Folder())
    save(spool / "1-f.outcomes", ["foreign"])
    save(spool / "2-f.outcomes", range(3))
    leftovers.learn()
    (spool / "2-f.outcomes").unlink()
    save(spool / "3-f.outcomes", ["t"])
    leftovers.send(lambda _: False)
    assert leftovers.first_value(_outcome.make("t", 2, None)).value == b"1"


def test_the_spool_files_of_0_4_are_sent_whole(ledger, spool):
    shutil.copytree(Path(__file__).parents[2] / "testdata/spool-0.4", spool, dirs_exist_ok=True)
    recorder = Outcomes(ledger.url)
    await_empty(spool)
    each = [
        {"token": "plain", "outcome": 1},
        {"token": "named", "name": "watch_time", "value": -2.5e-7},
        {"token": 'odd"\\\u00e9', "outcome": 1e22},
    ]
    assert ledger.all == each * 2 and recorder.close()


def test_a_damaged_or_cut_line_costs_only_itself(ledger, spool, caplog):
    lines = (
        '1 {"token":"a","outcome":1}',
        '2 {"token":"\0","outcome":1}',
        '3 {"token":"b","outcome":1}',
        '4 {"token":"c',
    )
    (spool / "1-a.outcomes").write_text("\n".join(lines))
    recorder = Outcomes(ledger.url)
    await_empty(spool)
    assert recorder.close() and ledger.tokens == ["a", "b"] and "1 outcomes in" in caplog.text


@pytest.mark.parametrize("fault", ["hung", "full"])
def test_a_bad_disk_holds_up_neither_record_nor_sending_and_is_used_again(ledger, spool, monkeypatch, fault):
    mended, append = threading.Event(), _folder.File.append

    def faulty(file, data):
        if not mended.wait(10 * PATIENCE if fault == "hung" else 0):
            raise OSError(errno.ENOSPC, "full")
        append(file, data)

    monkeypatch.setattr(_folder.File, "append", faulty)
    ledger.foreign.add("0")
    recorder, began = Outcomes(ledger.url), time.monotonic()
    for token in range(1000):
        recorder.record(str(token), 1)
    assert time.monotonic() - began < PATIENCE / 2
    until(lambda: recorder.acknowledged == 999)
    mended.set()
    assert '"0"' in Path(recorder._sender.get()._spool.settle(PATIENCE)).read_text()
    ledger.foreign.clear()
    assert recorder.close()
    await_empty(spool)


def test_a_slow_disk_soon_holds_up_no_record(ledger, monkeypatch):
    monkeypatch.setattr(_folder.File, "append", lambda *_: time.sleep(0.03))
    recorder, began = Outcomes(ledger.url), time.monotonic()
    for token in range(1000):
        recorder.record(str(token), 1)
    assert time.monotonic() - began < PATIENCE / 2 and recorder.close()


def test_the_spool_does_not_grow_with_what_the_ledger_has_answered(ledger):
    ledger.foreign.add("0")
    recorder = Outcomes(ledger.url)
    for token in range(5000):
        recorder.record(str(token), 1)
    until(lambda: len(recorder._sender.get()._waiting) == 1)
    saved = Path(recorder._sender.get()._spool.settle(PATIENCE)).read_text()
    ledger.foreign.clear()
    assert recorder.close() and '"0"' in saved and saved.count("\n") <= 2002


@pytest.fixture
def unstated(monkeypatch, tmp_path):
    """Leaves EBB_SPOOL unset, and gives the defaults places of the test's own. It returns the one for /var/tmp."""
    for name in "EBB_SPOOL", "XDG_STATE_HOME":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.setattr(_folder, "_VAR_TMP", str(tmp_path / "var-tmp"))
    return tmp_path / "var-tmp"


def leave(token):
    with contextlib.closing(_folder.Folder().new_file()) as file:
        file.append(_outcome.make(token, 1, None).line())


@pytest.mark.parametrize("home", ["can be written", "cannot"])
def test_the_default_spool_outlasts_the_temporary_folder(ledger, tmp_path, temporary, unstated, home):
    if home == "cannot":
        (tmp_path / "home").touch()
    leave("kept")
    assert not any(temporary.iterdir()) and unstated.exists() == (home == "cannot")
    recorder = Outcomes(ledger.url)
    until(lambda: recorder.acknowledged)
    assert recorder.close() and ledger.tokens == ["kept"]


@pytest.mark.parametrize("home", ["can be written", "cannot"])
def test_what_a_default_spool_holds_is_sent_once_another_is_stated(ledger, tmp_path, unstated, monkeypatch, home):
    if home == "cannot":
        (tmp_path / "home").touch()
    leave("kept")
    monkeypatch.setenv("EBB_SPOOL", str(tmp_path / "volume"))
    assert Outcomes(ledger.url).close() and ledger.tokens == ["kept"]


def test_the_default_spool_may_be_a_link_to_a_volume(tmp_path, unstated, monkeypatch, caplog):
    link, volume = tmp_path / "home/.local/state/ebb/outcomes", tmp_path / "volume"
    link.parent.mkdir(parents=True)
    link.symlink_to(volume)
    leave("before it is mounted")
    assert str(link) in caplog.text
    volume.mkdir()
    leave("kept")
    monkeypatch.setenv("EBB_SPOOL", str(volume))
    assert len(list(volume.iterdir())) == 1 and len(_folder.Folder().files()) == 2


@pytest.mark.parametrize("stated", [False, True])
def test_what_0_5_left_in_the_temporary_folder_is_sent_first(ledger, spool, temporary, unstated, monkeypatch, stated):
    monkeypatch.setattr(_sender, "_DISK_WITHIN", PATIENCE)
    if stated:
        monkeypatch.setenv("EBB_SPOOL", str(spool))
    (old := temporary / f"ebb-outcomes-{os.geteuid()}").mkdir()
    save(old / "1-a.outcomes", ["old", "t"])
    recorder = Outcomes(ledger.url)
    recorder.record("t", 2)
    await_empty(old)
    assert recorder.close() and {(o["token"], o["outcome"]) for o in ledger.all} == {("old", 1), ("t", 1)}


def test_a_name_that_is_taken_in_the_temporary_folder_is_passed_over(ledger, tmp_path, temporary, unstated, caplog):
    for unusable in tmp_path / "home", unstated:
        unusable.touch()
    (planted := temporary / "planted").mkdir()
    (planted / "1-a.outcomes").write_text('1 {"token":"planted","outcome":1}\n')
    (temporary / f"ebb-outcomes-{os.geteuid()}").symlink_to(planted)
    leave("old")
    os.mkfifo(temporary / f"ebb-outcomes-{os.geteuid()}.1/0-a.outcomes")
    recorder = Outcomes(ledger.url)
    until(lambda: recorder.acknowledged)
    assert recorder.close() and ledger.tokens == ["old"] and "Set EBB_SPOOL" in caplog.text


def test_certificates_are_read_again_when_they_change(tmp_path_factory):
    def issue():
        folder = tmp_path_factory.mktemp("certs")
        how = "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout key -out crt"
        subprocess.run(["openssl", *how.split()], cwd=folder, check=True, capture_output=True)
        return folder

    own, renewed = issue(), issue()
    recorder_files = {"cert": (str(own / "crt"), str(own / "key")), "verify": str(own / "crt")}
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=renewed / "crt")
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.load_cert_chain(renewed / "crt", renewed / "key")
    with Ledger(("127.0.0.1", 0), Handler) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.handle_request).start()
        recorder = Outcomes(f"https://127.0.0.1:{server.server_port}", **recorder_files)
        shutil.copytree(renewed, own, dirs_exist_ok=True)
        recorder.record("t", 1)
        assert recorder.close(PATIENCE)


def test_a_spool_file_that_has_vanished_is_only_missing_under_gevent_too(tmp_path, monkeypatch):
    def close_as_gevent_does(fd, close=os.close):
        if fd < 0:
            raise ValueError("file descriptor cannot be a negative integer")
        close(fd)

    monkeypatch.setattr(os, "close", close_as_gevent_does)
    for _ in range(2):
        with pytest.raises(FileNotFoundError):
            _folder.File(str(tmp_path / "gone"))


@pytest.mark.skipif(sys.platform != "linux", reason="Only Linux has locks that exclude their own process.")
def test_another_interpreter_of_the_process_neither_claims_a_live_file_nor_unlocks_it(monkeypatch):
    with contextlib.closing(_folder.Folder().new_file()) as live:
        monkeypatch.setattr(_folder, "_open", _folder.PerProcess(dict))
        for _ in range(2):
            with contextlib.closing(_folder.File(live.path)) as other:
                assert not other.claim()
        as_java_would = "import os, sys; os.lockf(os.open(sys.argv[1], os.O_RDWR), os.F_TLOCK, 0)"
        assert subprocess.run([sys.executable, "-c", as_java_would, live.path], capture_output=True).returncode


def test_a_forked_child_does_not_keep_its_parents_file_locked():
    fork, live = multiprocessing.get_context("fork"), _folder.Folder().new_file()
    both = fork.Barrier(2, timeout=PATIENCE)
    (child := fork.Process(target=lambda: (both.wait(), both.wait()))).start()
    both.wait()
    live.close()
    with contextlib.closing(_folder.File(live.path)) as left:
        claimed = left.claim()
    both.wait()
    child.join()
    assert claimed


def test_a_file_that_is_deleted_is_written_anew_with_the_next_outcome(spool, monkeypatch):
    for name in "_USUAL_WAIT", "_LONGEST_WAIT":
        monkeypatch.setattr(_spool, name, PATIENCE)
    waiting = {}
    kept = _spool.Spool(_folder.Folder(), waiting)
    for token in "first", "second":
        for file in spool.glob("*.outcomes"):
            file.unlink()
        outcome = waiting[token] = _outcome.make(token, 1, None)
        kept.keep(outcome)
    assert ['"first"' in file.read_text() for file in spool.glob("*.outcomes")] == [True]
    waiting.clear()
    kept.settle(PATIENCE)
