# After the servers restarted, a stop was confirmed at "every gate" without one that was cut off

**Found by:** A tester, which is a model.

**How it showed:** "Confirmed at every gate (1)" of two, while the other's handler ran for 6.7 s more.

**Cause:** A new leader expected the gates in its directory, which is only in memory.

**Fix:** The leader stores the ids of its gates with the policy, within 0.5 s of any change, and its successor expects them.

**Test:** `TestAStopAfterARestartCountsAGateThatOnlyThePredecessorKnew` in internal/control/leader.

**Cost:** 8 bytes a gate in each save, and up to two more saves a second while gates come and go. For 9 s after an outage, gates that left during it count as unheard.

**Left:** a gate that joined in the last half second, or while the controllers could not write, and any gate of a group that was made anew. No lease may wait for a disk, and a new group has no record at all. `TestAStopAfterARestartCountsAGateThatWasNeverStored` is expected to fail.
