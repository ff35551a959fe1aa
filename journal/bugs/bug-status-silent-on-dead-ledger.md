# Status never said that a ledger was down if it had never answered this leader

**Found by:** A tester, which is a model, at 48a21cb, in a later pass.

**How it showed:** After both were restarted, status was all green while outcomes were given up.

**Cause:** The age of the estimates was left out until the first came.

**Fix:** It counts from the start of the term.

**Test:** `TestStatusCountsTheSilenceOfALedgerThatNeverAnswered` in internal/ops/server.
