# Holds filled a pool whose threads also worked before `Do`

**Found by:** A tester, which is a model, in a fix for 0.5.

**How it showed:** Each of 16 threads loaded a user for 35 ms, and then called `do`. With a plan, nearly half of the requests timed out.

**Cause:** [The rule for holds](bug-held-replies-get-requests-shed.md) counted a request only inside `Do`. The peak there came near the pool's size by chance, so holds took the threads that the earlier work needed.

**Fix:** Requests' stated starts give a second peak, which counts those that had not entered yet. Under it, places are left for the usual number of those, plus two deviations. The first peak still binds, since time before `Do` may have been spent in a queue.

**Tests:** `TestHoldsNeitherShedNorQueueRequests` in internal/client/room.

**Rejected:** Taking their mean number off the first peak, which would end all holds in a large process with no limit.

**Cost:** A pool that baseline alone often fills holds almost nothing.

**What remains:** Work after `Do`, or before it with no `Start`, is not counted.
