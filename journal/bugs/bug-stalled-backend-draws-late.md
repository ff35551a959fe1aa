# A stalled backend behind the proxy runs calls after the cap has forgotten them (open)

**Found by:** Two testers, which are models.

**How it shows:** A backend behind `ebb proxy` is paused for 0.7 s during a burst. It then begins 40 calls in 0.9 s, under a cap of 20 a second.

**Cause:** A call that is given up [counts until its deadline](bug-withdrawn-job-draws-late.md). But it stays in the backend's queue, and its gate says nothing when it ends at last.

**Tried, and undone:** [A patch](../../bench/patches/lingering-jobs.patch) has each frame from a gate list the jobs that were given up and whose handlers still run. The dispatcher counts such a job until a frame from after its deadline omits it, for at most 30 s, and pings the gate meanwhile. Two testers' cases then stayed within the cap, and gates and relays of 0.4 still worked beside it.

But the kept schedule `random-11110192` then broke a window in nine pairs, with 1.09% of one zone's baseline replies over the limit. It holds without the patch. That may be chance, since any new message changes a whole simulated run, but there was no time to find out.
A tester also broke it: replicas that stalled for 2 s and then died kept the cap from healthy ones for 30 s, and enhanced replies fell from 35 a second to 1 or 2.

**Test:** `TestACallThatOutlastsItsDeadlineStillCountsAgainstTheCap` in `internal/dispatch` is expected to fail.
