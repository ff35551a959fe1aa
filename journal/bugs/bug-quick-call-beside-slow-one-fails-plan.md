# Quick calls beside a slow one failed a correct plan

**Found by:** A tester, which is a model, in a fix for 0.5.

**How it showed:** Two calls of 10 ms, each with a timeout of 30, ran beside one of 70. All 200 plans failed.

**Cause:** [The rule on late answers](bug-per-call-timeout-hides-fan-out-timeout.md) measured from the oldest open call's start.

**Fix:** It measures from each call's own. A cancelled call's deadline also stops counting once the work has waited past it for another call.

**Tests:** `TestQuickCallsWithTimeoutsDoNotFailWorkThatAwaitsASlowerOne` in internal/base/extra.

**What remains:** Work that drops an answer at such a deadline, and then waits for a slower call, is not caught.
