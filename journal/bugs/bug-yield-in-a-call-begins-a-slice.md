# A wait for `Forward` counted as computing again, once its messages passed about 2 KB

**Found by:** A tester, which is a model. Coding large messages in pieces brought back [an older bug](bug-forward-wait-counts-as-long-slice.md).

**How it showed:** A gate that served baseline forwarded one call of 5 ms with 300 ids. It cut its own share to under 0.01, and 1% of replies were enhanced, against 93% with 100 ids.

**Cause:** The coder yields between pieces, inside the call, and each `Yield` began a slice. The last of those lasted through the wait. A compressed call did the same.

**Fix:** No slice begins while any of the job's waits is open, whoever yields. The tester's script then had 98% enhanced. Nothing else was tried.

**Test:** `TestAJobsWaitsAreNoPartOfASlice` in `gate` now yields inside each call.

**Cost:** While one goroutine of a handler waits for a call, the slices of its others are not timed.
