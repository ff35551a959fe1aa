# A draining proxy ended a paused answer cleanly

**Found by** a review, in part, and then a tester. Both are models.

**How it showed.** Past `--timeout` after SIGTERM, an answer with no stated length ended in a FIN as soon as the backend or the caller paused for 500 ms. curl exited 0 with no last line.

**Cause.** The drain used the test for a busy slot, under which a silent call is idle, and ended such connections as if the backend had.

**Fix.** It closes only connections with no call open. Any other has until twice `--timeout`, and is then reset, as is one on which a call slips in.

**Tests.** `TestDrainingWaitsForAnAnswerThatHasGoneSilent` and `TestAnAnswerThatIsCutEndsInAReset` in `internal/host/conduit`.

**Cost.** An idle watch or WebSocket keeps a stopping proxy for twice `--timeout`, where it was once. Nothing else was tried.
