# A detached read waited for its plan's turn, and failed baseline

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Baseline and a plan shared a detached `singleflight` read with a timeout of 50 ms. Up to 76 of 5,000 requests failed.

**Cause:** The read waited for a turn until the plan's cutoff, whatever its own context said.

**Fix:** A read whose deadline is not the plan's waits for at most half a slow read, or a fifth of its timeout. The plan then ends as `store_busy`. If the read's context outlives that, it was detached, and [is made](bug-detached-fill-fails-baseline.md).

**Tests:** `TestADetachedReadIsMadeThoughItsTurnNeverComes` in internal/client.

**Rejected:** No wait at all, which would end every such plan, since a turn takes a round trip. Only heeding the context, which still fails baseline.

**Cost:** Nothing tells an attached read with a short timeout from a detached one, so it too gives up a contended turn sooner.
