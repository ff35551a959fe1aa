# What an interrupted prune of 48a21cb left is exported and restored

**Found by:** A tester, which is a model.

**How it showed:** A prune was interrupted under 48a21cb. After the upgrade, an export and a restored backup held about 290 rows from before its time. All had an outcome, where 10% of the assignments did.

**Cause:** Rows are hidden by a time that 48a21cb did not save.

**Tried:** hiding by the time that it did save. That [hid whole records](bug-upgrade-hides-restored-records.md), which is worse. Nothing in a folder or a backup says which of the two it holds.

**Still open.** Running the prune again cures the folder, and the changelog says so. The old backup stays as it is.

**Test:** `TestWhatAnOlderReleasesUnfinishedPruneLeftIsNotRestored` in internal/value/ledger is expected to fail.
