# The runbook for all disks lost never restored the backup's estimates

**Found by:** A tester, which is a model.

**How it showed:** With front ends running, the restore kept the empty ledger's estimates. A withdrawn plan served 11% of the segment that it harms.

**Cause:** Clients send notices even with no configuration, and the first live row closed the ledger to other estimates. The runbook also left out applying the configuration.

**Fix:** A ledger that has learned for under a day takes the estimates of a backup with its own id, if those have learned for longer. The leader uses only commands that 0.4 applies alike. The runbook applies the configuration last.

**What failed:** Starting the estimators only with the first row that has a plan. Its unit test passed and the case still failed, probably on notices that clients had kept from before the loss.

**Rejected, by reasoning:** Changing what the existing command for adoption does. Members of two versions would then hold different estimates.

**Tests:** `TestALedgerThatIsMadeAnewTakesItsOwnBackupsEstimates`.
