# A baseline that waited for a plan's job got the plan's error

**Found by:** A tester, which is a model.

**How it showed:** A plan read on its own thread, an executor's job finished the result, and baseline waited for that job. 4 of 1,562 and 5 of 1,572 requests failed, and none before f1a36ea1.

**Cause:** That commit took a job never to need the reads of the plan's own thread.

**Fix:** That part of it is undone, so [its bug](bug-unwanted-plan-reads-on.md) is open again.

**Test:** `test_a_plans_own_read_is_made_for_a_baseline_whose_job_needs_it`.
