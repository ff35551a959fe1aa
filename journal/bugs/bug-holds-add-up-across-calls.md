# Holds added up across a page's calls

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Four calls of `Do` in a row raised a page's p99 by 28%.

**Cause:** A hold under one call's p99 is free only if the reply then leaves.

**Fix:** A process links calls that follow one another with the same context, start, trace or user. It learns which places in a request are usually followed, so the first call is known too. Such calls are held for a tenth of a cutoff in all, which adds at most a tenth to any page's p99. What over 128 calls share, such as a server's context, links nothing. The case has 1.01 times the p99.

**Tests:** `TestARequestsCallsAreToldOfEachOther` in internal/client/room, and `TestCallsInARowShareATenthOfACutoff` in choose.

**Rejected:** Counting one cutoff from the first call's start. A whole hold with three calls after it still adds about a fifth.

**Cost:** The case enhances 1% of calls, where it had 80%, since its plan takes over twice baseline's median.

**What remains:** Calls with nothing in common cannot be seen, and [work after the last `Do`](bug-work-after-do-is-not-counted.md) only in Go.
