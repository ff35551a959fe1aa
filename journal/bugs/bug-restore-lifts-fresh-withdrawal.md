# A restore lifted a withdrawal that the new cluster had proved

**Found by:** A tester, which is a model.

**How it showed:** A plan that had turned harmful since the backup was served again.

**Cause:** [The fix for the runbook](bug-runbook-restore-drops-estimates.md) gave up a young ledger's estimates whatever they had shown.

**Fix:** At first the ledger kept its own if they proved harm in a cell where the backup's did not. That lost all the backup's, and missed a harm that only the controllers knew. Now [no restored estimate ends a withdrawal](bug-ledger-restore-lifts-withdrawal.md).

**Tests:** `TestALedgerThatIsMadeAnewTakesItsOwnBackupsEstimates`.
