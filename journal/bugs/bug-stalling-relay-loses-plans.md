# A relay that stalled often lost nearly all its plans

**Found by:** The author of that backoff, a model, on rerunning an older case.

**How it showed:** With a busy server on three shared cores, under 1% of requests were enhanced and most got `no_capacity`. On four cores 80% were. In a test, stalls of 100 ms for an eighth of the time left 3.5%.

**Cause:** [The backoff for crowded relays](bug-crowded-relays.md) could not tell stalls that meet two orders in a row from a queue. That this explains the real run is inferred.

**Fix:** A dispatcher leaves out the time for which it was due to run and did not. For 5 s after a slow order it is due every 10 ms, so that it notices. The test now serves 88%.

**What failed:** Letting the delay set only one wait, and never the gap (`bench/patches/milder-backoff.patch`). It passed the test and failed no request in `crowded-relays`, but broke latency there on all four seeds, once with 32% over the limit. [Later versions' runs](bug-distant-relay-ends-all-plans.md) are listed with the fix for distance.

**Tests:** `TestARelayThatOftenStallsKeepsMuchOfItsWork`. It now has a real dispatcher in place of a formula for one, with the same stalls, seed and threshold.

**What remains:** A stall of the network looks like a queue.
