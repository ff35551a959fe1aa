# A learner with slow syncs never got its vote while records flowed

**Found by:** A tester, which is a model.

**How it showed:** With syncs of 1.5 s and 50 records a second, a node that came back empty was still a learner after 180 s. The group had two voters meanwhile.

**Cause:** A learner had 1.2 s to reach its goal before that moved to the present. One sync took longer.

**Fix:** It has three of its own syncs more, each counted as at most 10 s.

**Test:** `TestALearnerWithSlowSyncsHasTimeToReachItsGoal`.

**Cost:** A slow node is that much further behind when it gets its vote.
