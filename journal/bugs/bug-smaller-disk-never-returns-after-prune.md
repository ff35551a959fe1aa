# A node that had filled its own disk never came back after a prune

**Found by:** A tester, which is a model. 48a21cb has it too.

**How it showed:** One disk of three was smaller, and records filled it. After everything was pruned it still held 47 MiB of 48, with its ledger and its controller `disk_failed`.

**Cause:** With no room it could not open its folder, so it could neither apply the prune nor be offered a snapshot.

**Fix:** About every 10 s, a node whose own data are over half of its full disk asks a follower for the size of its database. If that is an eighth smaller, and a majority of the others hold all that it may have acknowledged, it drops its data and rejoins.

**Not built:** refusing records for one full node, which is [an earlier bug](bug-full-node-traps-records.md). Dropping the data at once would give up a copy that cannot be made again until the prune.

**Test:** `TestANodeWhoseDiskIsFullOfWhatTheGroupHasShedRejoins`.
