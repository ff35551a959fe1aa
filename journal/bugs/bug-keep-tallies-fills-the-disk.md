# `prune --keep-tallies` filled every disk

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Free room fell from 19 to 0 MiB on three servers before a record was deleted, and they stayed down.

**Cause:** A second copy of every tally was written first, with no look at the room.

**Fix:** A step keeps only what fits, from tallies that it makes in memory if none are stored. While room is short, it deletes those hours' records before the next. The prune may borrow a quarter of the reserve, and otherwise stops with an error.
A node with no byte left cuts the log that its database covers, and uses that room to drop the tables of tallies that can be made again. Three servers that 0.4 had filled came back within 15 s, with 101 MiB free and the same 1,141,452 treated requests.

**Test:** `TestAPruneThatKeepsTalliesWorksOnAFullDisk` and `TestANodeThatTalliesHaveLeftNoByteComesBack`.

**Wrong guesses:** that deleting as it goes always gains room. In the case, tallies are larger than their records, so the first fix used up room until a fixed floor. The floor now depends on where the prune began.
A first test had a reserve of 512 KiB, which one compaction fills. A second passed on the old code.

**Left:** a node whose log holds nothing that its database covers still needs a little room from the operator.
