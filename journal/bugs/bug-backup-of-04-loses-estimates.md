# The runbook did not restore the estimates of a backup that 0.4 made

**Found by:** A tester, which is a model.

**How it showed:** After all disks were lost, a ledger that was 10 s old kept its own estimates. A withdrawn plan served 42 to 76% of the segment that it harms.

**Cause:** [A young ledger takes only its own backup's estimates](bug-runbook-restore-drops-estimates.md). A backup of 0.4 lacks the id, and the number that stood in for it is another one in every group that 0.4 founded.

**Fix:** Such a backup counts as the ledger's own if it was read from the address of one of its members.

**Cost:** so does an old backup of another cluster with the same addresses. Its estimates acquit no plan, and the ledger keeps its own proofs of harm.

**Left:** if the members have other addresses, restore before the clients start.

**Test:** `TestALedgerMadeAnewKnowsABackupOf04ByItsAddress`.
