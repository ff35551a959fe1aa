"""A reserved host, which knows nothing of Ebb: host.py retrieval|ranking PORT REDIS_PORT."""

import gc
import json
import socketserver
import sys
from collections.abc import Callable
from typing import TypedDict, cast

import numpy as np
import redis

from models import Floats, Ranking, Retrieval


class Query(TypedDict):
    User: int
    Depth: int
    IDs: list[int]


def load(kind: str, redis_port: int) -> Callable[[Query], list[int]]:
    if kind == "retrieval":
        retrieve = Retrieval()
        return lambda query: retrieve(query["User"], query["Depth"])
    store = redis.Redis(port=redis_port)

    def features_of(ids: list[int]) -> Floats:
        values = cast(list[bytes], store.mget(list(map(str, ids))))
        return np.frombuffer(b"".join(values), np.float32).reshape(len(ids), -1)

    rank = Ranking(features_of)
    return lambda query: rank(query["User"], query["IDs"])


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address, daemon_threads, request_queue_size = True, True, 256


def serve(port: int, work: Callable[[Query], list[int]]) -> None:
    class Handler(socketserver.StreamRequestHandler):
        """Speaks just enough HTTP/1.1. Python's own server would cost as much as a small request's work."""

        disable_nagle_algorithm = True

        def handle(self) -> None:
            while self.rfile.readline():
                length = 0
                while line := self.rfile.readline().lower().strip():
                    name, _, value = line.partition(b":")
                    if name == b"content-length":
                        length = int(value)
                body = json.dumps(work(json.loads(self.rfile.read(length))) if length else []).encode()
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    gc.freeze()
    Server(("127.0.0.1", port), Handler).serve_forever()


if __name__ == "__main__":
    serve(int(sys.argv[2]), load(sys.argv[1], int(sys.argv[3])))
