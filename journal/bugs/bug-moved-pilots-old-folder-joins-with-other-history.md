# The folder that a moved pilot left got a vote with another history

**Found by:** A tester, which is a model.

**How it showed:** A pilot moved. Its old machine ran once more on the old folder, took 50 outcomes, and was later added to the group. It got a vote, its export lacked 49 of the group's 150 outcomes, and the group never got its 50.

**Cause:** A node counted as strayed only beside a group of several voters. Both sides had led the same term, so Raft took their different entries for equal.

**Fix:** It counts as strayed beside any other voter: one with another id, or a copy of its folder at another address. It then gives the group its records, and waits to be emptied.

**Test:** `TestTheDiskThatAMovedPilotLeftStaysOutOnceItHasLedAlone`, for both ways to move.

**Cost:** An old folder that never ran again must also be emptied, if the group no longer holds its last mark.
