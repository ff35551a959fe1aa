# A baseline in `concurrent.futures.wait` got a plan's error

**Found by:** A tester, which is a model.

**How it showed:** 5 of 1,562 requests failed when baseline waited so for a plan's fill, and 4 of 1,490 with `as_completed`. In 0.4, 40 of 1,521 did.

**Cause:** Both block on an event of their own, and [Ebb watched](bug-threads-shared-read-fails-baseline.md) only the future's.

**Fix:** That event takes on the marks of its unfinished futures. None failed in four runs of about 1,500 requests. The plan rests as it does with `result()`, so one run served too few plans for the script to judge.

**Test:** `test_a_jobs_read_is_made_for_a_baseline_that_waits_on_several`.
