# Two old disks with old flags formed a grown group again in its old size

**Found by:** A tester, which is a model. It was what [bug-old-disks-forget-growth](bug-old-disks-forget-growth.md) left.

**How it showed:** Three nodes grew to five while one was down. The other two came back with disks and flags from before, out of the newcomers' reach, and the three elected a leader.

**Cause:** Five nodes may lose two disks, which are a majority of three. Nothing made sure that the third knew of the growth.

**Fix:** The fifth seat is added only once every voter has the fourth in its database. The fifth vote is given only once the newcomer and a majority have the fifth seat in theirs.
Four seats are surveyed as if two disks might be lost. So any two old disks must hear from a node that knows of a larger group, whatever the flags say.

**Test:** `TestTwoOldDisksWithOldFlagsDoNotFormTheGroupOfThreeAgain` and `TestFourSeatsAreSurveyedAsIfTheyMightBeFive`. `TestOldDisksWaitForConfiguredNodesThatTheyHaveNotHeardOf` grew its
group with one node down, which is now refused. It gives that node its disk from before the growth instead, which is the same state.

**Cost:** a fifth seat cannot be added while a voter is down. Four nodes that all restart wait for all four. A fifth vote comes a flush and a probe later.

**No fix is possible** for a group of one that has grown. Its first node, with its old disk and flags and out of the others' reach, has exactly the inputs of a pilot that never grew, which must lead.
It gives way when they reach it, and [hands its records over](bug-strayed-pilot-keeps-its-records.md). `TestAPilotsOldDiskOutOfItsGroupsReachTakesNoWrite` is expected to fail.
