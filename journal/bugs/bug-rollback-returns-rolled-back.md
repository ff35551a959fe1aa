# A second rollback brought back what the first had rolled back

**Found by:** A tester, which is a model, at 48a21cb, in a later pass.

**How it showed:** After good, bad, fixed and bad, two rollbacks ended at bad.

**Cause:** Only texts equal to the one in force were passed over.

**Fix:** The walk back also passes over every text that a later rollback replaced.

**Test:** `TestARollbackNeverReturnsToWhatWasRolledBack` in internal/ops/server.
