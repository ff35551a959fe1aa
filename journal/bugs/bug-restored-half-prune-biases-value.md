# A backup from an unfinished prune biased `ebb value` in a new ledger

**Found by:** Reading, with [bug-half-pruned-ledger-inflates-value](bug-half-pruned-ledger-inflates-value.md).

**How it showed:** On real processes, under `missing_outcome: unknown`, with outcomes of 0 posted before those of 1: a prune was killed, and a backup restored into a new ledger. A true uplift of 0.2 was reported as 0.240 (0.231 to 0.249), with no note.

**A wrong guess:** that the first bug's own case would show it. Under `zero` it gave 0.190 (0.176 to 0.205): a restored click with no notice becomes its assignment's first news, and reports leave out times whose notices are lost.

**Cause:** A prune deletes in the order of arrival, so it leaves the outcomes that came late. The new ledger has never been pruned, and shows them.

**Fix:** A restore leaves out the rows from before the backup's own prune time, and says how many. So the new ledger shows what the old one did, and the same run gives 0.198 (0.190 to 0.206).
That time is in the file's head, which has no checksum, so it is checked against the one at the end.

**Cost:** To save those rows from a prune that was a mistake takes `--with-pruned`. The file still holds them.

**Rejected on paper:** hiding them in the new ledger by the restored estimates' prune time. That would also hide a whole older backup that is restored beside it.

**Test:** `TestWhatAnUnfinishedPruneLeftStaysOutOfReportsAfterARestore` in internal/value/ledger, which was expected to fail.
