# An imported withdrawal was lifted by the target's older evidence

**Found by:** A tester, which is a model, at 511f6273. 0.4 has it too.

**How it showed:** The new cluster had had a trial while the plan helped. Five seconds after an import had brought the plan's withdrawal, it served up to 96% of the segment.

**Cause:** The target kept its own estimates, and any that showed a gain ended a withdrawal.

**Fix:** A ledger that declines a restore's estimates marks its own [as it would have marked those](bug-ledger-restore-lifts-withdrawal.md), so only later records can acquit a plan.

**Test:** `TestALedgerThatKeepsItsOwnEstimatesAcquitsNoPlanOnThemAfterAnImport`.

**Cost:** One more checkpoint for each pass of such an import.

## A controller's folder that came first

That marked nothing, since no ledger came with it. A controller could also act for a second on estimates from before the mark.

**Fix:** An import that brings a withdrawal has the target's ledger mark its estimates first, by restoring an empty backup. The leader then lets none that it holds acquit a plan, and drops any that were on their way.

**Tests:** `TestAControllersFolderKeepsItsWithdrawalBesideTheTargetsEarlierGain`, `TestAWithdrawalThatIsImportedAheadOfItsLedgerOutlastsEarlierEstimates` and `TestEstimatesThatWereOnTheirWayDuringAnImportEndNoWithdrawal`. Each fails without its part.

**Considered:** The controller alone could ask that an estimate's window begin after the import. But a window starts again only at a change, so a plan that helps throughout would never return.

**Cost:** One more checkpoint. While the target's ledger is full, such an import brings stops and limits, and then fails.
