# A chain nested its interceptors into a deadlock

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With an interceptor that allows 8 calls at once, on baseline's connection too, every request hung for good.

**Cause:** A chain held step 1's slot while it asked for step 2's.

**Fix:** On a client with interceptors, a chain is ordinary calls in a row. So an interceptor's timeout covers its own step too.

**Test:** `TestExtraWorkThroughADispatcher`, "an interceptor holds one step of a chain at a time". The test of chains checks that a client without interceptors keeps the one round trip.

**Not built:** Running the steps' interceptors side by side on goroutines would keep the one trip. It deadlocks just the same: no step can leave until all have a slot.

**Cost:** A round trip for each step, on clients with interceptors. On loopback the tester's load had 3,805 enhanced replies, and 3,840 with the same calls made through `Stage`.
