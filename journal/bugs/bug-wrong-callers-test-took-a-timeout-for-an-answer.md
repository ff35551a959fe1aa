# The test of wrong callers took a timeout for an answer

**How it showed:** `TestWrongCallersChangeNothing` had failed on loaded cores under `-race`. Load alone did not repeat that: up to 16 copies on three cores passed 64 runs of 64. With the test also paused for up to 3 s at a time, 5 of 8 failed.

**Cause:** The test was wrong. A gRPC connection has 2 s for its handshake, and a call on one that missed it ends as `Unavailable` before the server has judged it. The ledger likewise answers 503 for an altered token if it cannot ask a controller about the key within 2 s.

**Fix:** Calls with a trusted certificate wait for their connection, and the altered token is sent until it gets a verdict. The answers required are the same. With the same pauses, beside a lighter load, 21 runs of 21 passed.

## The packages around it

These were built with `go test -race -c`, and shared three cores.

| Package | Runs | Failed |
|---|---|---|
| `transport`, `internal/wire/link`, `internal/control/peer`, `internal/control/relay`, among 22 test programs | 20 or 21 each | 0 |
| `internal/dispatch/desk`, among them | 10 | 0 |
| The root package, among them | 2 | 2 |
| The root package, among 7 | 4 | 0 |
| `gate`, among 7 | 20 | 0 |

With a seventh of a core for eight clusters, up to 72% of requests found no lease, and seven of the root's tests failed. They were not changed.
One was `TestAPlansStopAwaitsAHandlerThatIgnoresItsCancellation`, whose stop was confirmed while its handler ran. A stop does not wait for a gate whose lease has lapsed unheard, and says so. That is the likely cause, but is unproved: 100 runs that logged the lease all passed, three of them through a lapse.

The gate's test of a neighbor in another session fails if `GOMAXPROCS=8` is in the environment, since its child on one core then counts eight. Use `-cpu` instead.
