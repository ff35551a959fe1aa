# A node that was cut off from its group stayed ready

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Twenty seconds into the cut it still counted as voting, so a drain could stop the group.

**Cause:** Any running voter was called a follower.

**Fix:** After 2 s without a leader, a node that hears no majority, or hears of a leader that it lacks, is shown as `starting`. One whose sync has hung for 10 s is shown as `learner`. Nodes that hear each other and only lack a leader stay ready, so that an update can reach them.

**Test:** `TestANodeThatIsCutOffIsNoFollower`.
