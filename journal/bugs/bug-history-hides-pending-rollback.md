# The history hid a rollback that a hung disk was holding

**Found by:** A tester, which is a model.

**How it showed:** A rollback timed out on a hung disk, and its error said to see `ebb config history` before repeating it. The history answered without it, so the repeated rollback went two steps back.

**Cause:** The history needs no write, and lists only what is applied.

**Fix:** The history first waits for the lock that every change of the configuration holds until it is committed. After 1 s it fails, and says that a change has yet to be saved.

**Test:** `TestTheHistoryLeavesOutNoChangeThatMayYetTakeEffect` in internal/ops/server.

**Cost:** No history while such a change is stuck. Stops, resumes and limits were left out, which was [a mistake](bug-history-hides-pending-resume.md).
