# Past 5,120 withdrawals in one service, some are forgotten (open)

**Found by:** A model, by reading. A fixer, a model too, confirmed it on virtual time.

**How it shows:** After 5,120 withdrawals in segments that had gone idle, a plan was withdrawn from a busy one. Once the estimates no longer showed the harm, it was back: 70 attempts a second, against under one with one withdrawal fewer. That takes no failover.

**Cause:** `withdrawals.save` deletes what is past its bound, from the leader's memory too: first those of versions that are not configured, and then by the segment's name.
The stated limits allow 16 plans in 257 segments at once, which is 4,112 and fits. But withdrawals outlast their segments, so 321 segments over time can pass the bound. Three versions of each plan can too, and a rollback then finds some gone.

**Tried:** Nothing. A larger bound only moves the loss, and [a save has room for little more](bug-large-policy-is-never-saved.md). A fix would fold the excess into one withdrawal for all of a plan's other segments, which needs a new field.

**Seen beside it:** With that many, a successor filled its table of segments with the idle ones, and a busy segment with no withdrawal got almost none of the plan in the 5 s that were watched.

**Test:** `TestAWithdrawalOutlastsAnyNumberOfEarlierOnes` is expected to fail.
