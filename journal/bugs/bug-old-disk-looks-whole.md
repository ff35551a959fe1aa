# A node with an old disk was shown as a follower before it had caught up

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** `ebb members` showed a leader and two followers, and all were ready. One more lost disk then lost 100,000 of 100,000 acknowledged outcomes, and the group showed as whole again.

**Cause:** Any voter was called a follower. And a node below its floor lowered it on any later survey, even one in which the only holder answered as empty.

**Fix:** A voter is shown as `learner` until its synced log reaches its floor, and while it copies a database or has a damaged one. It keeps its seat, since a demotion would cost the majority. Probes also carry the last entry known to be committed. That part of the floor is never lowered, and is saved at start if the log lacks it, so a group that has lost it stays down. The controllers run the same code, and readiness goes by the same state.

**Test:** `TestAGroupThatHasLostCommittedWritesStaysDown`, and `TestRandomFaultsWithADiskLostAsSoonAsTheGroupLooksWhole`, where 7 of the first 30 seeds fail at 48a21cb. `TestFloorOutlivesTheNodeThatSetIt` waited for two stale nodes to be called followers, which was the bug; it waits for `learner`, and checks the same.

**What went wrong:** seed 5102, one of the first 600, then left a group without a leader, though with all its writes. By the final state, a node had asked for a new seat, restarted under its old id, and was shown as a follower while the change that took its vote was under way. `ebb members` also goes by the leader's word on that (`TestAFollowerThatIsLosingItsSeatIsNotShownAsOne`); the node's own readiness does not.

**Not done:** never lowering the floor. It may be an entry that was never committed, and whose only disk is then lost within the limit.

**Cost:** a restarted node is not ready until it has caught up, and one that lags syncs its identity once more at start.

**Runs:** after that fix, `go test ./internal/quorum -run LooksWhole -hasty-seeds 600 -first-seed 7001` passed all 600, and `-run UnderLoad -seeds 200 -first-seed 9001` all 200. A seed does not fix the threads' timing, so five passes of 5102 show little.
