# A stalled backend behind the proxy runs calls after the cap has forgotten them (open)

**Found by:** Two testers, which are models.

**How it shows:** A backend behind `ebb proxy` is paused for 0.7 s during a burst. It then begins 40 calls in 0.9 s, under a cap of 20 a second.

**Cause:** A call that is given up [counts until its deadline](bug-withdrawn-job-draws-late.md). But it stays in the backend's queue, and its gate says nothing when it ends at last.

**Not tried:** The gate could list the jobs that it has given up and whose handlers still run, and the dispatcher could count them until they leave that list. That needs a new field and a frame at each such end. It also needs a bound, or one backend that hangs would keep the whole cap from the others.

**Test:** `TestACallThatOutlastsItsDeadlineStillCountsAgainstTheCap` in `internal/dispatch` is expected to fail.
