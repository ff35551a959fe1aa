# A restore during the upgrade from 0.4 gave the members different blocks

**Found by:** A tester, which is a model. No release had it.

**How it showed:** After a restore among members of 0.4 and 0.5, `ebb value` counted 33 of 34,044 requests on two nodes. `prune --keep-tallies` then made those sums the only copy.

**Cause:** [Doubting a ledger's gains](bug-ledger-restore-lifts-withdrawal.md) made a checkpoint even where the backup's estimates were declined. A checkpoint ends a block, and 0.4 ends none there. Tallies name blocks by the leader's numbers.

**Fix:** The doubt is saved under a key of its own in the journal's table, which 0.4 passes over and any checkpoint deletes.

**Elsewhere:** a seeded log with every kind of command now gives the same results and the same counts of rows, entries and blocks as 0.4 does, after each step. It found no other difference. By reading, the controllers and the roster apply every entry with the code of 0.4. The ledger differs only in its estimates, in how many keys it keeps, and in shedding tallies, which a member may lack.

**Tests:** `TestEveryCommandFillsTheSameBlocksAsInVersion04` and `TestDoubtedGainsStayDoubtedThroughARestart`.
