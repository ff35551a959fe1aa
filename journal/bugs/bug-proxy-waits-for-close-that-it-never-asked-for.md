# The proxy's own calls waited for a close that never came

- **Found by:** a tester, which is a model, by reading beside [the same bug in the front](bug-close-request-hangs.md).
- **How it showed:** A handler of Python's `http.server`, with HTTP/1.1, answers 200 with no length and waits for another request. A probe that asks for a close passes, but the proxy's timed out, so the backend was never ready.
  A warm-up or an extra call counted as hung, and kept its slot until the backend was restarted.
- **Cause:** Only a close ends such an answer. The proxy does not ask for one, since some servers then leave out a length that they would have sent.
- **Fix:** Once an HTTP/1.1 head states no end, the proxy closes its sending half. The server closes when its handler has returned, so the slot is kept until then. A plan's answer of that kind is still not served, and its error now says why.
- **Test:** `TestAnAnswerEndsThoughItsServerWaitsForAnotherRequest` in `internal/host/proxy`.
- **Cost:** A server that takes a half-close for a cancellation may cut the text of such an error short. Nothing else was tried.
