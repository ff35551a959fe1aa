# The first backup to be restored won the estimates, and not the newest

**Found by:** A tester, which is a model.

**How it showed:** After all disks were lost, restoring two backups in the order of their dates left the older estimates.

**Cause:** [The fix for the runbook](bug-runbook-restore-drops-estimates.md) gave way only once.

**Fix:** For a day, the leader also gives way to a newer backup from before its first restore.

**What remains:** That time is only in its memory. After a change of leader, the first backup stands, and the command says so.

**Tests:** `TestALedgerThatIsMadeAnewTakesItsOwnBackupsEstimates`.
