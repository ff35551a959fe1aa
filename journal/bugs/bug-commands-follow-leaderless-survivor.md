# After a rebuild, commands followed the leaderless survivor

**Found by:** A tester, which is a model. It came with [bug-retired-address-takes-records](bug-retired-address-takes-records.md).

**How it showed:** Five nodes lost three, and one survivor was rebuilt. The other came first in the list, so `ebb stop` and `backup` called the real leader another cluster, and failed while extra work ran.

**Cause:** A new caller adopted the first group to speak. The rebuilt one named a single voter, so it had to wait 10 s, which is also a command's timeout.

**Fix:** A group that has never been heard to have a leader gives way at once to one that has, and that holds or has held most of its seats. A rebuilt group keeps every seat, as a vacant or a former one.

**Test:** `TestANewCallerLeavesTheSurvivorOfARebuildForItsLeader` in internal/wire/roster.

**Rejected on paper:** letting any led group replace a leaderless one. A stranger would then win whenever the caller's own group is electing.
