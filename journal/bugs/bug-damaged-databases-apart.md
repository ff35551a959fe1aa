# Damaged databases at different entries could not mend each other

**Found by:** A model, as what [an earlier fix](bug-damaged-trio-never-splices.md) left.

**How it showed:** In a test of three ledger nodes in one process, the older had a bit flipped in its estimates, the newer in a sealed block, and the third disk was lost. The group stayed down, though every record could be read.

**Cause:** A splice needed both at the same entry, and the older could not load to get there. Also, a node that was still starting never scanned its database, so the newer did not know that it needed mending.

**Fix:** The newer database is the base. The older stands in for the keys that the log between them cannot have changed: each sealed block that was not thinned, unless a prune came between. Whichever node has that part of the log does it, and the older need not load. A starting node scans once it hears of a damaged member.

**Tests:** `TestALedgerWithDamagedEstimatesMendsTheRecordsOfALaterOne`, `TestAnOlderDatabaseThatDoesNotLoadMendsWhatHasNotChanged`, `TestBlocksThatAreSaidToBeUnchangedAreSo` and `TestASpliceIsExactOrFails`. With `-splice-seeds 1000`, 386 and 406 pairs at different entries were spliced exactly, the rest were refused, and none was wrong. It was not tried on separate processes.

**A wrong first try:** only the newer node did it. Its log may have been cut past the older's position, where the older's own log still reaches.

**Left:** the older cannot be brought forward, and the newer is damaged outside those blocks. Nothing is deleted then, and `ebb import --folder` takes from each folder the records that can be read.
No splice can cover every such case. If the older has lost the estimates at one checkpoint and the newer those at the next, the later ones are a function of a value that neither disk holds. A key that is damaged in both is gone for the same reason. More tables could be shared where no checkpoint came between, which was not built. `TestDatabasesApartMendKeysThatMayChange` is expected to fail.
