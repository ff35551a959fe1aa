# After going forward again, a rollback skipped the last good configuration

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** After `rollback` and `rollback 3`, a plain rollback went two steps back.

**Cause:** The fix for `rollback-returns-rolled-back` counted whatever any rollback replaced as rolled back.

**Fix:** Only one that goes to an earlier change does.

**Test:** `TestGoingForwardAgainRollsNothingBack` in internal/ops/server.
