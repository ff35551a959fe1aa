# The runbook for all disks lost never restored the backup's estimates

**Found by:** A tester, which is a model.

**How it showed:** With front ends running, the restore kept the empty ledger's estimates. A withdrawn plan served 11% of the segment that it harms.

**Cause:** Clients send notices even with no configuration, and the first live row closed the ledger to other estimates. The runbook also left out applying the configuration.

**Fix:** The estimators start with the first row that has a plan. Earlier rows are stored by the command that a restore uses, which 0.4 applies alike. The runbook applies the configuration last.

**Rejected, by reasoning:** Changing what the existing command for adoption does. Members of two versions would then hold different estimates.

**Tests:** `TestRecordsWithNoPlanKeepOutNoBackupsEstimates`.
