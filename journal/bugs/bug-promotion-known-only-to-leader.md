# A promotion that only the leader's disk knew to be committed

**Found by:** Seed 10064, the one failure among 600 new schedules that lose a disk as soon as the group looks whole.

**How it showed:** The group had all its writes and no leader. Both survivors held two entries that they did not know to be committed, and went by a roster in which one of them was a learner and the lost disk one of two voters.

**Cause:** By that state, the leader had just applied the learner's promotion when its disk was lost. Two things allowed that:
- The schedule's wait before a further loss went by the leader's roster, and not by `ebb members`, as the limit does. In this run `ebb members` would have shown a learner.
- By reading, `ebb members` had the same hole, only narrower. A node called itself a follower once it had heard of its promotion in a probe, or applied it in memory.

**Fix:** A promoted node is a follower only once its own database holds the promotion. It can then stand for election by the new roster. The schedule also waits for the group to be shown as whole.

**Test:** `TestAPromotedNodeIsNoFollowerUntilItsDiskKnows`.

**Cost:** a new voter is ready one flush later.
