# Between batches of clicks, a harmful plan was served again

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Under `missing_outcome: zero`, with a batch every 60 or 90 s, it reached about 70% of requests. Before the first batch, a plan with no hints was valued at exactly 0.

**Cause:** Between batches both arms read zero, which the estimator took for a change to no effect.

**Fix:** A stretch stays open, and is not read, until it has had an outcome. So it holds its requests and their batch. [Withdrawals stick](bug-harmful-plan-returns-by-default.md) too.

**Test:** `TestTheWaitForABatchOfOutcomesChangesNoEstimate` in internal/value/uplift.
