# A relay that stalls often loses nearly all its plans (open)

**Found by:** The author of that backoff, a model, on rerunning an older case.

**How it showed:** With a busy server on three shared cores, under 1% of requests were enhanced and most got `no_capacity`. On four cores 80% were. In a test, stalls of 100 ms for an eighth of the time leave 3.5%.

**Cause:** [The backoff for crowded relays](bug-crowded-relays.md) cannot tell stalls that meet two orders in a row from a queue. That this explains the real run is inferred.

**Fix:** None yet. A dispatcher could leave out the time for which it was itself not running.

**What failed:** Letting the delay set only one wait, and never the gap (`bench/patches/milder-backoff.patch`). It passes the test and fails no request in `crowded-relays`, but breaks latency there on all four seeds, once with 32% over the limit. A version between the two fails this test, and breaks three seeds. The promise comes first.

**Tests:** `TestARelayThatOftenStallsKeepsMuchOfItsWork`, expected to fail.
