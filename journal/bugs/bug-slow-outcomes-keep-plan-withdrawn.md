# A withdrawn plan that now helps does not return if its outcomes come later than baseline's

**This bug is open.**

**Found by:** A tester, which is a model. It was trying to break [the fix for backlogs](bug-backlog-lifts-withdrawal.md), which caused this.

**How it showed:** With `missing_outcome: zero`, a withdrawn plan tripled the outcome, which was posted 12 s later than baseline's. It was still withdrawn after 151 s, while `ebb value` showed a clear gain.
With prompt outcomes it returned in 17 s, and with the delay but before that fix in 71 s.

**Cause:** `cohorts.helpsLately` walks back from the newest requests, and stops at a clear loss. The newest controls have their outcomes and the newest explored replies do not, so it always finds one.

**Tried:** Giving each cohort its `arrivals.credit` in the test for a loss, as `cohorts.judge` does. The plan then returned, and the older tests of acquittals passed.
But a backlog of only the plan's outcomes teaches the same delay, and the credit then hid a real loss: a harmful plan was acquitted. `TestABacklogOfAPlansOwnOutcomesHidesNoLaterLoss` shows that.
A harmful plan that returns is worse, so the credit was left out and the fix for backlogs stays. A fix has to tell a steady delay from a backlog.

**Workaround:** Give the plan a new `version`.

**Test:** `TestAGainAcquitsAPlanWhoseOutcomesComeLaterThanBaselines` is expected to fail.
