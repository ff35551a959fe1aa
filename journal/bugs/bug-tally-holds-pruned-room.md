# A prune beside a background tally left the disk full until a restart

**Found by:** The case `prune-fills-the-disk`, which a model wrote for 0.2. It showed its bug in one run of seven on two cores.

**How it showed:** The prune ended, but free room had fallen from 18 to 2 MiB, and no record was taken until the node restarted. Nothing acknowledged was lost.

**Cause:** There were two defects, and a test shows each. That they caused this run is inferred: no run that listed the folder failed.

1. A prune of a full disk waits for readers, since they hold on to the tables that it replaces. The leader's own tallies, new in 0.4, were not counted as readers. They run only while there is room, and this disk was 2 MiB over its reserve when the prune began.
2. Pebble does not delete the tables that a file-only snapshot held when that closes, but at its next flush or compaction. A full disk takes no write, so neither came.

**Fix:** A chore counts as a reader, and a view that outlasts a manual compaction starts a flush.
Asking pebble's metrics for obsolete tables was rejected, because that call waits for the manifest's sync. Flushing after every view would add flushes under load.

**Tests:** `TestAPruneOfAFullDiskWaitsForAChoreThatBeganWhileThereWasRoom` in internal/value/ledger, and `TestTablesThatAViewHeldThroughACompactionGoWithNoFurtherWrite` in internal/quorum/store. Both fail without the fix.
