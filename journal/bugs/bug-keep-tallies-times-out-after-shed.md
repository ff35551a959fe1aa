# `prune --keep-tallies` timed out once tallies had been shed

**Found by:** A tester, which is a model. It came with [the fix for full disks](bug-keep-tallies-fills-the-disk.md).

**How it showed:** On a full ledger of 20 million records in 5 days and 64 segments, the prune failed at each try.

**Cause:** With no stored tallies, one step summed up four days of records. The command gave a step one minute.

**Fix:** A step covers about 16 blocks that lack tallies, or 16 MiB of tallies, and at least an hour. One hour may be very large, so the command now waits 30 minutes for a leader that is working on such a step.

**Test:** `TestAStepOfKeepingSumsUpOnlyAFewBlocks`.
