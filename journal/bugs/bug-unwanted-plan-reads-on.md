# An unwanted plan reads on while baseline waits for its job (open)

**Found by:** A tester, which is a model.

**How it showed:** A plan submitted a fill to run outside itself, as the manual advises, and baseline waited for it. 14 of 14 such plans made their own reads after the cutoff, with no turn. 0.4 did not have it.

**Cause:** [A baseline that waits on a plan's future](bug-threads-shared-read-fails-baseline.md) made all of that plan's work count as shared.

**Tried and undone:** Only an executor's thread can end a job, so a wait for a job's future was made not to cover the plan's own thread or loop (f1a36ea1). 0 of 21 plans then read on. But a job can itself wait for the plan's read, and [baseline then failed](bug-job-that-needs-plans-read-fails-baseline.md), which is worse.

**Rejected:** Ignoring a job in which no plan's context is found. The context may be hidden, and baseline would then fail.

**What bounds it:** The reads stop when baseline's wait ends, and a plan that keeps making them without a turn rests.

**Test:** `test_a_plans_own_read_is_not_made_for_a_baseline_that_waits_for_its_job`, expected to fail.
