# Quick calls beside a slow one failed a correct plan

**Found by:** A tester, which is a model, in a fix for 0.5.

**How it showed:** Two calls of 10 ms, each with a timeout of 30, ran beside one of 70. All 200 plans failed.

**Cause:** [The rule on late answers](bug-per-call-timeout-hides-fan-out-timeout.md) measured from the oldest open call's start.

**Fix:** It measures from each call's own.

**Tests:** `TestASlowerCallBesideThemNeitherFailsNorExcusesCallsWithTimeouts` in internal/base/extra.

**What failed:** Also forgetting a deadline once the work had waited past it for another call. [That served partial results](bug-slow-call-clears-fan-outs-timeout.md).
