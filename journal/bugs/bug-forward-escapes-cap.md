# A stage behind `Forward` drew nothing from its cap

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Gates admitted 801 units in 3 s, where the cap allows 400.

**Cause:** `Forward` made up a stage from the `Hop`, with no draws and a size of 1.

**Fix:** The forwarding client finds the plan in its own lease, and takes the name and the draws of the stage on the hop's pool. The size is that of the calling job. Without a lease that has the plan, it cannot know the draws, so the call fails. The same run then had 353 units.

**Test:** `TestAHopIsTheStageOnItsPool` in internal/client/place, and `TestAShardedStageThatAGateCallsIsNotTakenForOneThatNeverFinishes` in internal/dispatch.

**Elsewhere:** The job was named after the pool, so a stage of another name lost its CPU in cost and net value; a model found that by reading. And the dispatcher never heard that a forwarded stage was done, so it learned that a sharded one never finishes. A client says `finished` when it withdraws a plan that has its result. At 150 requests/s for 25 s on idle shards, 158 replies were enhanced and 2,740 `shard_busy` before, and 2,736 and none after.

**Not built:** Sending the draws along with the job needs every dispatcher upgraded first. Refusing `Forward` to a capped stage takes away what users have.

**Cost:** A hop cannot say what share of its stage it is. A handler that calls the pool twice draws twice. A middle tier forwards nothing for a new plan until its next renewal, about half a second.
