# `explain` called an idle pool full when its gates held back

**Found by:** A tester, which is a model.

**How it showed:** With a handler that never yields, 98% of requests were put down to "more valuable work" in a pool that was 7% used.

**Cause:** That was the answer for any priced pool with no other cause.

**Fix:** If a pool is under half used and its gates offer under half of what is idle, `explain` says that they hold back, and lists the reasons that they may have. It does not say which, since gates do not report that.

**Test:** `TestAnIdlePoolWhoseGatesHoldBackIsNotCalledFull` in internal/control/policy.
