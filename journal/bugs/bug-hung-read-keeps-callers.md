# A leader whose read of the log hung kept all its callers

**Found by:** Reading, and then shown on real processes.

**How it showed:** A follower returned 40 MiB behind, and the ledger leader's read of old entries hung. The others elected a new leader, but no record was taken in the 40 s that were watched.

**Cause:** Raft's loop reads the log, and only that loop publishes who leads. Callers wait for as long as a node says that it does.

**Fix:** Probes do not need the loop. A leader that hears a majority of the voters follow a later one names that one. In the same run, records flowed in every 2 s.

**Test:** `TestALeaderWhoseLoopHangsNamesItsSuccessor`.

**A wrong guess:** that a follower 3 s behind would show it. The newest 32 MiB of log are in memory.

**Rejected on paper:** a time limit on the loop. A pause or a slow replay would set it off, and a controller could take office twice in one term.

**Later:** `ebb members` showed the node as a second leader until the read ended, since the same loop writes its status. The command now shows a leader as `deposed` if another member knows the leader of a later term. The same test checks that.
