# A new ledger's own early backup replaced the restored estimates

**Found by:** A tester, which is a model. It came with the fix for restoring the oldest backup first.

**How it showed:** A scheduled backup of two rows ran before the restore. Restored last, it replaced the estimates of 18,000.

**Cause:** It had the ledger's id, and the latest date.

**Fix:** A live ledger takes a second backup's estimates only if they have learned for no less long than the first's.

**Test:** `TestANewLedgersOwnEarlyBackupReplacesNoEstimates`.
