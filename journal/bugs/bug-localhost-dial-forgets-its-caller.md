# With a backend of two addresses, calls were run after their callers had left

- **Found by:** a tester, which is a model, while trying to break the fix that caused it.
- **How it showed:** With `--backend http://localhost:PORT` and a paused server on ::1, 30 of 30 calls that had been given up were run later.
- **Cause:** The dial watched only its last socket. After 300 ms Go also tries 127.0.0.1, which was refused at once.
- **Fix:** It watches all of them.
- **Test:** `TestALargeRequestIsPassedOnAfterAFullQueueOnlyIfItsCallerHasStayed` in `internal/host/conduit` shows its dial a second socket.
