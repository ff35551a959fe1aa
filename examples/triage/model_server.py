"""A model server that knows nothing of Ebb. It batches, and it ignores cancellation.

The model is naive Bayes over words, and a sleep per batch stands in for an accelerator.
POST /predict takes {"text": ...} and answers {"queue": ...}.
"""

import argparse
import collections
import concurrent.futures
import http.server
import json
import math
import queue
import threading
import time

VOCABULARY = {
    "billing": "invoice refund charged charge card twice payment receipt price subscription money",
    "account": "password login locked sign email username reset verify profile delete access",
    "technical": "crash crashes error slow blank page app upload sync broken loading",
}
COUNTS = {name: collections.Counter(words.split()) for name, words in VOCABULARY.items()}
MAX_BATCH = 8
BATCH_WINDOW_S = 0.002
BATCH_TIME_S = 0.010

waiting = queue.Queue()


def classify(text):
    words = text.lower().split()
    return max(COUNTS, key=lambda name: sum(math.log(COUNTS[name][word] + 0.1) for word in words))


def run_batches():
    """Answers everything that was ever queued, whether or not its caller is still there."""
    while True:
        batch = [waiting.get()]
        time.sleep(BATCH_WINDOW_S)
        while len(batch) < MAX_BATCH and not waiting.empty():
            batch.append(waiting.get())
        time.sleep(BATCH_TIME_S)
        for text, answer in batch:
            answer.set_result(classify(text))


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        self.reply(200 if self.path == "/healthz" else 404, {})

    def do_POST(self):
        try:
            text = str(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["text"])
        except (KeyError, TypeError, ValueError):
            return self.reply(400, {"error": 'want {"text": "..."}'})
        answer = concurrent.futures.Future()
        waiting.put((text, answer))
        self.reply(200, {"queue": answer.result()})

    def reply(self, status, value):
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_request(self, code="-", size="-"):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=8000)
    threading.Thread(target=run_batches, daemon=True).start()
    Server(("127.0.0.1", parser.parse_args().port), Handler).serve_forever()
