# Bytes after an Upgrade waited for the backend's answer

**Found by:** A tester, which is a model. 5f71296 caused it.

**How it showed:** A caller sent its first frame with an `Upgrade` or `CONNECT`, and the backend read that frame before it answered. Both hung.

**Cause:** The front waited for the answer to learn whether the next bytes were a request, even if they could not be one.

**Fix:** Nothing waits for that answer. Once a caller has asked for another protocol, what may be a head goes on as it comes, while the front reads along. As in the proxy, only a line that may be an `Ebb-` header is held, below an HTTP/1 request's first line.

**Tried first:** Passing at once only bytes that cannot begin a method. `hello`, or a request for the far end of a tunnel, still hung.

**Tests:** `TestBytesAheadOfAnUpgradesAnswerWaitForNothing` and `TestARequestBehindAnUpgradeLosesEbbsLinesWhereverItIsCut` in `internal/client/front`, and `bench/cases/upgrade-holds-early-bytes`.

**Cost:** An HTTP/1 request that is sent into a tunnel ahead of its grant loses its `Ebb-` headers, since it may be meant for the backend.
