# A handler that ran on through a stop showed in no metric, alert or status

**Found by:** A tester, which is a model. 48a21cb has it too.

**How it showed:** A handler that never yields used 350 s of CPU after `ebb stop`. The gate's counter stayed at 0, and `EbbExtraWorkAfterStop` was never pending.

**Cause:** A job's time was counted when it ended. The leader knew of the call, and told only `stop --wait`.

**Fix:** The counter rises as a job runs. During a stop the leader exports `ebb_unstopped_gates`, which the alert and `ebb status` read. That also covers a call that hangs behind a proxy, and gates that nobody scrapes.

**Tests:** `TestAJobThatNeverEndsShowsInTheTotals` in internal/host/sched, `TestStopIsPushedAndConfirmed`, and deploy/prometheus/alerts_test.yaml.

**Cost:** None. The alert needs the new rules.
