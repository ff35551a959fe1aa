# An import drops the cuts that cells have made

**Found by:** A tester, which is a model, at 9ebd6644.

**How it showed:** Inside its rest the plan had 61 attempts a second, and 29 requests failed. Restarting a relay and all its front ends together did the same.

**Cause:** Only a cell's relay and clients hold its cuts. The leader hears of them, but only as shares, for status.

**Fix:** None: this is open, for lack of time. Restoring them as the leader's own would cut every cell for the trouble of one, at each failover. A fix needs cells' states to be saved through the leader, and given back by name. An import at least keeps the safe start, which had briefly been skipped.

**Test:** `TestAnImportDropsTheCutsThatCellsHaveMade` in internal/control/services is expected to fail.
