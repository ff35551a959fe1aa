# A ledger made anew declined its newest backup's estimates

**Found by:** An author, which is a model, by reading `resume.go`.

**How it showed:** In a test, a live ledger took an older backup's estimates, restarted, and declined a newer backup's. It also declined all of a backup's estimates once it had proved one harm that the backup lacked.

**Cause:** When the ledger first gave way was only in its leader's memory. Estimators are adopted whole or not at all.

**Fix:** Each node stores the time of the first live batch after an adoption. The rule about harm [is gone](bug-ledger-restore-lifts-withdrawal.md).

**A wrong guess:** that it needed a new command in the log, to merge estimators cell by cell. Withdrawals are the controllers', so it is enough that a backup cannot end one.

**Test:** `TestALedgerMadeAnewTakesANewerBackupsEstimatesAfterARestart`.
