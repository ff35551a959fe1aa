# A group that was shrunk to one waited for its removed members

**Found by:** A tester, which is a model. 48a21cb does the same.

**How it showed:** With flags that still named all three, the last node stayed `starting` after a restart. Nothing was lost.

**Cause:** A node whose disk says that it is alone awaited everything in its flags.

**Fix:** For a pilot that was moved, whose flags name two, the removed one is not awaited: a group of two may lose no disk. `TestAPilotThatWasMovedDoesNotAwaitItsOldMachine`.

**No safe fix is possible** while the flags name three. If the group grows again at the same addresses, and this node's disk goes back, it has exactly the same disk, flags and silence. To lead would then lose records.
So it waits, and its note says to shorten the list. `TestAGroupShrunkToOneStartsWithItsOldFlags` is expected to fail.
