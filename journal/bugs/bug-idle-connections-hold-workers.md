# The proxy's idle connections held the backend's workers

**Found by** a tester, which is a model.

**How it showed.** Before two workers that each stay with a connection, as uWSGI's do, 8 of 81 baseline calls timed out while one slot counted as free.

**Cause.** The proxy kept up to `--slots` + 1 idle connections, and the probe kept one for ever. None counted as a slot. They also counted against limits such as uvicorn's `--limit-concurrency`.

**Fix.** It keeps none. It closes each connection itself and does not send `Connection: close`, since a server may then leave out the framing that
[shows an answer to be whole](bug-extra-cut-short-served-enhanced.md).

A review, also by a model, found another way to free a slot too soon: past 1 MiB the proxy hung up on a backend that was still at work. It reads such an answer to its end.

**Tests.** `TestNoIdleConnectionHoldsAWorker` and `TestAnAnswerOverTheLimitKeepsItsSlotToItsEnd` in `internal/host/proxy`.

**Cost.** One connection on loopback for each call of extra work. `go run -C bench ./slots hold` gave 162 and 164 enhanced replies a second, against 170 and 170.
