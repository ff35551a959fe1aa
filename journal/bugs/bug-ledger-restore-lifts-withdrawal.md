# A restore lifted a withdrawal that the controllers still held

**Found by:** A tester, which is a model.

**How it showed:** A plan helped when the backup was made, and was withdrawn later. After the ledger alone was lost and restored, it served 90% of the segment again.

**Cause:** A withdrawal ended on any estimate that showed a gain, however old its records were.

**Fix:** A restored estimator marks the time. Only records from after it can prove a gain, or that a guardrail is kept. Controllers of 0.4 read the same flags.
That replaces [the earlier rule](bug-restore-lifts-fresh-withdrawal.md), by which a young ledger declined a whole backup for one harm that it lacked.

**A hole in that fix**, which a review of the changed test found: a young ledger's own proof of harm went with its estimates, so one that no controller had yet acted on was lost. The backup's estimators now take over each cell in which live records prove harm, with its times moved to their clock. Such a cell loses the backup's longer history. A member of 0.4 does not do this.

**Cost:** after a restore or an import, a withdrawn plan needs new exploration to return.

**Tests:** `TestOnlyRecordsFromAfterARestoreAcquitAPlan`, `TestOnlyAProofOfHarmFromLiveRecordsOutlastsARestore`, and the end of `TestALedgerThatIsMadeAnewTakesItsOwnBackupsEstimates`.
