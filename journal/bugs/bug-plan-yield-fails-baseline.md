# `Yield` in a lost plan failed a baseline that shared its computation

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** Baseline and the plan shared a `sync.Once`. When the replica was killed, `Do` returned `context canceled`.

**Cause:** `Yield` had been made to return a plan's error, so that its loops would end.

**Fix:** It does so only once that request's baseline has returned.

**Test:** `TestYieldEndsALostPlanOnlyOnceBaselineCannotShareItsError` in the root package.

**Left:** work that other requests share must still be detached.
