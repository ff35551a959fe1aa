# An idle relay 24 ms away ends nearly all plans (open)

**Found by:** A tester, which is a model.

**How it showed:** 0.3% of requests were enhanced, where 0.4 had over 80%.

**Cause:** [The backoff for crowded relays](bug-crowded-relays.md) takes distance for a queue.

**What failed:** `bench/patches/pauses-and-distance.patch` leaves out a client's quickest round trip, and the time for which the dispatcher was due and did not run. With it, a form of `TestARelayThatOftenStallsKeepsMuchOfItsWork` that has a real dispatcher serves 88%. `crowded-relays` fails no request, but breaks latency: 1.87% over the limit with seed 4101, which held, and 1.46% with seed 2, which had 1.03%. Counting every silence as a pause broke three seeds of four. The two halves were not run apart, which is the next thing to try.

**Test:** `TestADistantRelayIsNotTakenForACrowdedOne`, expected to fail.
