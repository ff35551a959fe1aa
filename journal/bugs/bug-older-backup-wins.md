# An older backup's estimates replaced a newer one's

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** After a ledger had been made anew, its backups counted as older than the lost ledger's. As `restores-at-once-lose-estimates`, two restores at once left neither's estimates, and both said that the ledger had better ones.

**Cause:** A backup's age was taken from its estimators' clock, which starts afresh in each ledger. All restores share one place for uploads, and a checksum that did not match was reported as "kept".

**Fix:** A new command carries the date of the backup's newest record, which the restoring client works out, so old backups have one too. The clock only breaks a tie. An upload that was crossed is reported as such, and the client sends it again after a random pause.

**Test:** `TestTheNewerOfTwoLedgersBackupsStandsHoweverTheyAreRestored` and `TestARestoreSendsItsEstimatesAgainIfAnothersCrossThem` in internal/value/ledger.

**Cost:** a node of 48a21cb cannot apply the new command, so the leader refuses a restore's estimates while one answers. One that is down stops at that command until it is upgraded.
