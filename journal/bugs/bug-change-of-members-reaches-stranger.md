# With no leader, `ebb members add` could change another cluster

**Found by:** A tester, which is a model, by reading. It was not run on real processes.

**How it showed:** In a test, a group had no leader, and another cluster's leader was among the command's addresses. The change was to be tried there too.

**Cause:** With no leader the command tries every address, so that their errors say what is wrong.

**Fix:** It leaves out the nodes that `ebb members` shows as `foreign`.

**Test:** `TestAChangeForAGroupWithNoLeaderDoesNotReachAStranger`.
