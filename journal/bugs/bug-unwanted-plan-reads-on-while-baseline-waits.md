# An unwanted plan read on while baseline waited for its job

**Found by:** A tester, which is a model.

**How it showed:** A plan submitted a fill to run outside itself, as the manual advises, and baseline waited for it. 14 of 14 such plans made their own reads after the cutoff, with no turn. 0.4 did not have it.

**Cause:** [A baseline that waits on a plan's future](bug-threads-shared-read-fails-baseline.md) made all of that plan's work count as shared.

**Fix:** Only an executor's thread can end a job. So a wait for a job's future no longer covers the plan's own thread or loop. 0 of 21 plans read on.

**Rejected:** Ignoring a job in which no plan's context is found. The context may be hidden, and baseline would then fail.

**Cost:** The plan's other jobs still count as shared during that wait. So does all its work while baseline waits on a future or event that it made by hand.

**Test:** `test_a_plans_own_read_is_not_made_for_a_baseline_that_waits_for_its_job`.
