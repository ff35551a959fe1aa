# An imported withdrawal was lifted by the target's older evidence

**Found by:** A tester, which is a model, at 511f6273. 0.4 has it too.

**How it showed:** The new cluster had had a trial while the plan helped. Five seconds after an import had brought the plan's withdrawal, it served up to 96% of the segment.

**Cause:** The target kept its own estimates, and any that showed a gain ended a withdrawal.

**Fix:** A ledger that declines a restore's estimates marks its own [as it would have marked those](bug-ledger-restore-lifts-withdrawal.md), so only later records can acquit a plan.

**Test:** `TestALedgerThatKeepsItsOwnEstimatesAcquitsNoPlanOnThemAfterAnImport`.

**Cost:** One more checkpoint for each pass of such an import.

**Left:** A controller's folder that is imported before its ledger's, into a cluster with records of its own, marks nothing, and a controller may act for a second on estimates from before the mark. The controller cannot tell how old an estimate's records are. `TestAWithdrawalThatIsImportedAheadOfItsLedgerOutlastsEarlierEstimates` is expected to fail.
