# A wait for `Forward` counted as computing again, once its messages passed about 2 KB

**Found by:** A tester, which is a model. Coding large messages in pieces brought back [an older bug](bug-forward-wait-counts-as-long-slice.md).

**How it showed:** A gate that served baseline forwarded one call of 5 ms with 300 ids. It cut its own share to under 0.01, and 1% of replies were enhanced, against 93% with 100 ids.

**Cause:** The coder yields between pieces, inside the call, and each `Yield` began a slice. The last of those lasted through the wait. A compressed call did the same.

**Fix:** While a call is open, the coder gives way without ending or beginning a slice. The tester's script then had 98% enhanced.

**What failed:** Beginning no slice during a call, whoever yields. A second tester showed that a handler which scored beside its own `Forward` then kept its whole share, with gaps of 5 ms.

**Tests:** `TestAJobsWaitsAreNoPartOfASlice` now yields inside each call, and `TestAHandlerThatComputesBesideItsOwnCallIsStillTimed` guards the other side. Both are in `gate`.
