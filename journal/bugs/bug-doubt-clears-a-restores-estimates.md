# A restore could lose its estimates to the first estimate after a rebuild

**Found by:** A tester, which is a model, by reading. A test on one node confirmed it.

**How it showed:** A young ledger, which [goes on from its own backup's estimates](bug-runbook-restore-drops-estimates.md), declined them. The records were restored.

**Cause:** A ledger has room for one upload of estimates, and the end of any restore clears it. The marks [after a rebuild](bug-rebuild-lifts-withdrawal.md) and [before an import's withdrawals](bug-import-lifts-imported-withdrawal.md) are empty restores.
A ledger with no live records notices that its upload is not the backup's, and asks for it again. A young one took that for a reason to keep its own estimates, as it did any error in reading the upload.

**Fix:** It checks the upload's hash before it decides, and asks again too. That also covers two real restores that cross. Errors are returned. Both marks come from `ledgerclient.EmptyBackup`.

**Considered:** An empty restore could leave the upload alone. A member of 0.4 would still clear it, and the members would then differ.

**Test:** `TestAYoungLedgerAsksAgainForABackupsEstimatesThatADoubtHasCleared`.
