# On a disk over half full, a node that needed a snapshot never caught up

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Each snapshot filled its disk and began again, while it was shown as a sound follower.

**Cause:** A copy is made beside the old database, and only the sender heard of the failure.

**Fix:** The sender says how large the copy is, and none is begun that would not fit. The node is shown as `learner`, with the room that it lacks. If dropping its own data would make the room, and a majority of the voters other than itself have applied all of its log, it empties its folder, by one rename, and rejoins. The copy of a damaged database does the same.

**Test:** `TestANodeWithoutRoomForASecondCopyDropsItsOwn` and `TestDataMayBeDroppedOnlyIfAMajorityOfOthersHoldsIt`. A first test made the node fall behind by a cut, which delivers late, and failed now and then by its own fault.

**Not built:** sending only the missing tables, since each node compacts into its own files; and keeping the vote without the data.

**Cost:** it has no vote during the copy, as after a lost disk. A sender at 48a21cb gives no size, so its copy is tried as before.
