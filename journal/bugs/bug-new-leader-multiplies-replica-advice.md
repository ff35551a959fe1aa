# With no replica, a new leader advised six times too many cores

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The advice went from 2 cores to 12.

**Cause:** Learned costs are in a slot's time, and were inherited without the cores in a slot.

**Fix:** The save has that ratio. It is used while some cost on the pool is a learned one.

**Test:** `TestANewLeaderWithNoReplicasKnowsTheCoresInASlot` in internal/control/services.

**What failed:** The first fix kept the ratio of gates that had never worked. `TestTheSlotsOfAReplicaThatNeverWorkedAreNotTakenForCores` caught that.
