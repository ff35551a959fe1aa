# A prune that waited for a reader stopped its node from applying anything

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** On a nearly full node, other reads hung until a slow backup ended. As `waiting-prune-leaves-dead-leader`, such a node could win an election and take no record.

**Cause:** The fix for `prune-fills-the-disk` waited for scans inside `Apply`.

**Fix:** That wait is deleted. The leader proposes no step while it, or a voter by its last look, is nearly full and being read.

**Test:** `TestAPruneWaitsForAReaderOfAFullDiskAndOtherReadsDoNot` in internal/value/ledger.

**Left:** the leader looks at the others once a second, so a follower's reserve must absorb a second of steps.
