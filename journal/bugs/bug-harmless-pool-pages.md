# A pool with thin traffic paged for harm that was not there

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** At 5 calls a second, `EbbBaselineHarmed` saw ratios of 1.4 to 5 against a true 1.01.

**Cause:** The quiet p99 was the slowest of about 4 calls, or 0.

**Fix:** Both p99s are 0 until there are 300 quiet calls, unless the leader's own test, which allows for the sample's size, has found harm. They are 0 together, so the alert's averages keep their ratio.

**Test:** `TestAFewQuietCallsGiveNoP99` in internal/control/policy.

**Cost:** a pool with under about 400 calls a second has no `RATIO`, and pages only for harm that the leader has found.
