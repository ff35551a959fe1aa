# An idle relay 24 ms away ended nearly all plans

**Found by:** A tester, which is a model.

**How it showed:** 0.3% of requests were enhanced, where 0.4 had over 80%.

**Cause:** [The backoff for crowded relays](bug-crowded-relays.md) took distance for a queue.

**Fix:** An order must pass its client's distance by as much again, or by 20 ms. Distance is the quickest round trip of the last 30 to 60 s, so a longer route is learned too. It counts only once four round trips have been within a fifth of it.

**Tests:** `TestADistantRelayIsNotTakenForACrowdedOne`, `TestALongerRoundTripIsAQueueUntilItHasLastedTooLongForOne` and `TestAClientThatJoinsDuringAQueueDoesNotTakeItForDistance`.

**What failed:** Each version also had [the fix for pauses](bug-stalling-relay-loses-plans.md), and none failed a request in `crowded-relays`. These are that scenario's worst windows, as the share over the limit where latency did not hold. 1% is allowed.

| Version | Seed 4101 | 1 | 2 | 3 |
|---|---|---|---|---|
| Neither fix | Holds | Holds | 1.03% | Holds |
| Any quickest trip, and hosts checked more often during a watch for pauses | 1.87% | 6.42% | 1.46% | 1.27% |
| Any quickest trip, and a timer of the watch's own | Holds | Holds | 2.02% | 1.02% |
| Shipped | Holds | Holds | 1.03% | 2.11% |

Seed 3 is worse than it was, so five more were run once each, with no change after them. The scenario is on the edge with or without the fixes, when its undeclared store slows:

| Version | Seed 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|
| Neither fix | 1.45% | 1.03% | 1.06% | 2.14% | 1.43% |
| Shipped | Holds | 1.03% | Holds | 1.10% | Holds |

A trace of the third version showed clients with one or two orders, all made during a queue, whose distance was said to be up to 73 ms. That is why it must be steady. Counting every silence as a pause broke three seeds of four.

With hosts of 8 cores, seed 2 has 2.98% over the limit, and holds once the store has gates. `TestCrowdedRelaysKeepsEveryWindowAsItsUndeclaredStoreFills` runs that size, and is expected to fail.

**Cost:** A new distant client spaces out its plans for its first few seconds.
