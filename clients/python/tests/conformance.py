"""The Python client's driver for the conformance suite, which cmd/ebb/conformance_test.go describes.

usage: conformance.py threads|asyncio
"""

import asyncio
import contextlib
import http.client
import os
import sys
import threading
import time
from urllib.parse import urlsplit

import ebb


def request_for(script, user):
    hints = {"first": 500, "second": 400, "refused": 500, "deep": 500} if user.startswith("prized") else None
    features = {"age": 31, "device": "tv", "new": True, "income": None}
    return ebb.Request(endpoint=script, user=user, shard="c", shards=["a", "b"], hints=hints, features=features)


def load_of(user):
    _, microseconds, padding = user.split(":")
    return int(microseconds) / 1e6, user + " " * int(padding)


def post(address, user):
    url = urlsplit(address)
    with contextlib.closing(http.client.HTTPConnection(url.netloc)) as connection:
        connection.request("POST", f"{url.path}?{url.query}", user)
        return connection.getresponse().read().decode()


def with_threads(client, script, user):
    seconds, message = load_of(user)

    def method(stage):
        return ebb.stage(stage).unary_unary("/test.Model/Score", str.encode, bytes.decode)

    def call(stage):
        return method(stage)(message)

    def baseline():
        time.sleep(seconds)
        if script == "broken":
            raise LookupError
        return "base:" + user

    def deep():
        with ebb.read("features"):
            time.sleep(0.001)
        with ebb.local("here"):
            ebb.pause()
        return call("model")

    def feed():
        def score(sent):
            with contextlib.suppress(ebb.PlanError):
                return sent.result()

        return "+".join({str(score(sent)) for sent in [method("patchy").future(message) for _ in range(24)]})

    def partial():
        with contextlib.suppress(ebb.CallError):
            call("flaky")
        return "partial"

    def unawaited():
        method("slow").future(user)
        return "partial"

    def impatient():
        method("wide").future(user)
        time.sleep(0.1)
        return "partial"

    began = []
    plans = {
        "grpc": lambda: call("model"),
        "broken": lambda: call("model"),
        "http": lambda: ebb.http("web", post, "/a%2Fb?c=d", user),
        "split": lambda: "+".join(ebb.split(2, lambda part, _: f"{part}{call('wide')}")),
        "shards": lambda: "+".join(ebb.fan_out(lambda shard: shard + call("index"))),
        "deep": deep,
        "feed": feed,
        "late": lambda: call("slow"),
        "failed": lambda: 1 / 0,
        "partial": partial,
        "unawaited": unawaited,
        "impatient": impatient,
        "refused": lambda: call("narrow"),
        "first": lambda: began.append("after ") or call("booked"),
        "halfway": lambda: call("model") + call("slow"),
        "second": lambda: (lambda answer: "".join(began) + answer)(call("model")),
    }
    return client.do(request_for(script, user), baseline, {name: plans[name] for name in script.split(",")})


async def with_asyncio(client, script, user):
    seconds, message = load_of(user)

    def call(stage):
        return ebb.aio.stage(stage).unary_unary("/test.Model/Score", str.encode, bytes.decode)(message)

    async def baseline():
        await asyncio.sleep(seconds)
        if script == "broken":
            raise LookupError
        return "base:" + user

    async def after(prefix, stage):
        return f"{prefix}{await call(stage)}"

    async def joined(parts):
        return "+".join(await parts)

    async def deep():
        async with ebb.aio.read("features"):
            await asyncio.sleep(0.001)
        with ebb.local("here"):
            await ebb.aio.pause()
        return await call("model")

    async def feed():
        scores = await asyncio.gather(*(call("patchy") for _ in range(24)), return_exceptions=True)
        return "+".join(set(map(str, scores)))

    async def partial():
        await asyncio.gather(call("flaky"), return_exceptions=True)
        return "partial"

    async def unawaited():
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(call("slow"), 0.005)
        return "partial"

    async def impatient():
        await asyncio.wait([asyncio.create_task(call("wide"))], timeout=0.001)
        await asyncio.sleep(0.1)
        return "partial"

    async def halfway():
        return await call("model") + await call("slow")

    async def second():
        answer = await call("model")
        return "".join(began) + answer

    began = []
    plans = {
        "grpc": lambda: call("model"),
        "broken": lambda: call("model"),
        "http": lambda: ebb.aio.http("web", lambda url: asyncio.to_thread(post, url, user), "/a%2Fb?c=d"),
        "split": lambda: joined(ebb.aio.split(2, lambda part, _: after(part, "wide"))),
        "shards": lambda: joined(ebb.aio.fan_out(lambda shard: after(shard, "index"))),
        "deep": deep,
        "feed": feed,
        "late": lambda: call("slow"),
        "failed": lambda: 1 / 0,
        "partial": partial,
        "unawaited": unawaited,
        "impatient": impatient,
        "refused": lambda: call("narrow"),
        "first": lambda: began.append("after ") or call("booked"),
        "halfway": halfway,
        "second": second,
    }
    return await client.do(request_for(script, user), baseline, {name: plans[name] for name in script.split(",")})


@contextlib.contextmanager
def answering(client, user):
    began = time.monotonic_ns()

    def say(*fields):
        os.write(1, ("\t".join(map(str, (user, time.monotonic_ns() - began, *fields))) + "\n").encode())

    def answer(result):
        client.record(result.token, result.label == "enhanced")
        e = result.explanation
        why = *(round(t * 1e9) for t in (e.cutoff, e.baseline, e.held, e.queued)), ",".join(e.hosts), e.chance
        key = ebb.token_key(result.token)
        say(result.label, result.reason, result.plan, result.token, result.value, result.version, *why, key)

    try:
        yield answer
    except LookupError:
        say("", "error", "", "", "", "", 0, 0, 0, 0, "", 0, "")


def serve_threads():
    def serve(script, user):
        with answering(client, user) as answer:
            answer(with_threads(client, script, user))

    with ebb.Client() as client:
        for line in sys.stdin:
            threading.Thread(target=serve, args=line.split()).start()


async def serve_asyncio():
    async def serve(script, user):
        with answering(client, user) as answer:
            answer(await with_asyncio(client, script, user))

    lines, tasks = asyncio.StreamReader(), []
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with ebb.aio.Client() as client:
        async for line in lines:
            tasks.append(asyncio.create_task(serve(*line.decode().split())))


if __name__ == "__main__":
    serve_threads() if sys.argv[1] == "threads" else asyncio.run(serve_asyncio())
