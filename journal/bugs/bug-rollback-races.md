# A rollback beside another change went to the wrong configuration

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Two rollbacks at once went back one step, in 12 of 60 tries.

**Cause:** The target was worked out before the change was proposed, with nothing held in between.

**Fix:** The leader works out and commits one change of configuration at a time, and waits for a commit even if its caller has gone. Stops and limits do not wait. What is stored is unchanged.

**Test:** `TestRollbacksAtOnceEachGoAStepBack` in internal/ops/server.
