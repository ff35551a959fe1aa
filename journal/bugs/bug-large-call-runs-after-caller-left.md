# A large call was run after its caller had left a full listen queue

- **Found by:** a tester, which is a model, while trying to break [the fix for small ones](bug-proxy-queues-for-full-backend.md).
- **How it showed:** 30 callers sent 300 KB each to a paused backend, and gave up. Through the proxy or the front, it ran all 30 when it went on. Directly it ran none.
- **Cause:** The caller's close waited behind bytes that the full socket kept out.
- **Fix:** After a dial that met a full queue, what the caller has sent is read first. If that ends in a close, nothing is passed on.
- **Rejected:** Reading during the wait. That takes memory for every waiting caller, and any limit leaves sizes for which the close is still hidden. One that has left has only its socket's buffer to come.
- **Test:** `TestALargeRequestIsPassedOnAfterAFullQueueOnlyIfItsCallerHasStayed` in `internal/host/conduit`.
- **Cost:** 40 ms for a call that has already waited over 100 ms for the queue. The backend sees an empty connection for each large caller that left.
