# A ledger made anew can decline its newest backup's estimates (open)

**Found by:** An author, which is a model, by reading `resume.go`.

**How it showed:** In a test, a live ledger took an older backup's estimates, restarted, and declined a newer backup's. It also declines all of a backup's estimates once it has proved one harm that the backup lacks. The records are restored either way.

**Cause:** When the ledger first gave way is only in its leader's memory. Estimators are adopted whole or not at all.

**Fix:** None was tried, for lack of time. It needs a command in the log that merges estimators cell by cell, and members of 0.4 could not apply that.

**Tests:** `TestALedgerMadeAnewTakesANewerBackupsEstimatesAfterARestart` is expected to fail. The end of `TestALedgerThatIsMadeAnewTakesItsOwnBackupsEstimates` shows the decline after a new harm.
