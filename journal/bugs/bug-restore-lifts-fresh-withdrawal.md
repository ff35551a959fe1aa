# A restore lifted a withdrawal that the new cluster had proved

**Found by:** A tester, which is a model.

**How it showed:** A plan that had turned harmful since the backup was served again.

**Cause:** [The fix for the runbook](bug-runbook-restore-drops-estimates.md) gave up a young ledger's estimates whatever they had shown.

**Fix:** The ledger keeps its own if they prove harm in a cell where the backup's do not.

**Tests:** `TestALedgerThatIsMadeAnewTakesItsOwnBackupsEstimates`.
