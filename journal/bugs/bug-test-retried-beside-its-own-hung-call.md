# The test of a long outage could not recover from one slow start

- **Found by:** a developer, which is a model, with three suites under `-race` on three cores.
- **How it showed:** `TestALongOutageLeavesNoHungReplicaReady` gave up waiting for a prompt start.
- **Cause:** After a start of over 3 s it kills the proxy and tries again, but it kept the backend. Each new proxy rightly inherited the last one's hung call, and had no slot to warm up with.
- **Fix:** Each try has its own backend. The 3 s count from when the proxy's port was last seen closed, since the proxy's own begin after that, and a start under `-race` is slow. No limit or assertion changed.
- **Beside it:** `isReadyAfterALongOutage` in `internal/host/proxy` gave a warm-up 50 ms to take its first step. Its context now ends at the warm-up's first wait. That was found by reading.
