# `prune --keep-tallies` failed with more room than it succeeded with

**Found by:** CI, once, under `-race` on a busy machine.

**How it showed:** `TestAPruneThatKeepsTalliesWorksOnAFullDisk` stopped with "the disks have no room for its tally", and 15,687 rows left.

**Cause:** The prune could use a quarter of the reserve, counted from the room that it began with. A full ledger sheds its tallies. If that came just after the prune began, the prune could use the 1.3 MiB that it freed. If it came just before, as it does for any operator, the floor rose by as much. Forcing that order gives the same error. That it was the order in CI is inferred.

**Fix:** The floor is never above the reserve, so the room that shedding frees is the prune's in either order.
While room is short, each step first frees what the last one deleted, and waits for the leader's compactions to end before it gives up. It used to wait 10 s for the background. That wait remains for other members' disks. A step also makes only as many final tallies as fit.

**Test:** `TestAPruneThatKeepsTalliesMayUseTheRoomThatSheddingThemFreed`, which fails without the fix.

**Wrong guess:** that the background sweeper was too slow. A test in which it never ran passed on the old code.

**Cost:** where tallies are larger than their records, a prune that keeps them can use the room down to the reserve, and not only to twice that.
