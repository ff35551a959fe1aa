# An HTTP/2 call that was cancelled during its hold kept its plan running

- **Found by:** a tester, which is a model.
- **How it showed:** Of 100 cancelled calls, 73 were counted as enhanced.
- **Cause:** A stream had no context of its own, and the connection's ended only when the backend's had.
- **Fix:** Each race has a context, which ends with its stream or with the caller's side of the connection.
- **Test:** `TestACallerThatLeavesDuringAHoldEndsItsPlan` in `internal/client/front`.
- **Cost:** none.
