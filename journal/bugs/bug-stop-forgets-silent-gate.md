# After the servers restarted, a stop was confirmed at "every gate" without one that was cut off

**Found by:** A tester, which is a model.

**How it showed:** "Confirmed at every gate (1)" of two, while the other's handler ran for 6.7 s more.

**Cause:** A new leader expected the gates in its directory, which is only in memory.

**Fix:** The leader stores the ids of its gates with the policy, within 0.5 s of any change, and its successor expects them.

**Test:** `TestAStopAfterARestartCountsAGateThatOnlyThePredecessorKnew` in internal/control/leader.

**Cost:** 8 bytes a gate in each save, and up to two more saves a second while gates come and go. For 9 s after an outage, gates that left during it count as unheard.

**A gate that was never stored** was still missed: one that had joined in the last half second, or while the controllers could not write. Such a gate now gets its lease at once, but with no share until the group holds its id.
A save that drops an id takes the share away as it begins. The earlier guess, that no lease may wait for a disk, holds only for gates that are at work already. `TestAGateWorksOnlyWhileASuccessorWouldCountIt` shows it.

That costs a new gate up to about a second of extra work, and all of it while the controllers cannot write. All gates lose as long once, when the first leader after 48a21cb takes office.
In `ebb lab sim mass-reclaim --pairs 1 --no-more-pairs`, over four seeds, recovery took 3.5, 3.0, 2.3 and 2.5 s against 2.2, 3.7, 2.2 and 2.4, and mean harvest was 0.552 against 0.556.
Its usual three pairs harvest 0.550, just under that scenario's target. Saving every 200 ms gave 0.549. Pushing a gate's first share at once gave 0.561 (`bench/patches/push-first-share.patch`), but is not shipped:
`TestFailoverCostsNothing` then sees slices dip to 0.65 of a cap about when a successor may first move them, under its floor of 0.7. That dip was [a bug of its own](bug-cap-dips-while-slices-move.md), and the patch has not been tried since it was fixed.

**Left:** a group that was made anew has no record of the old one's gates, and cannot have.
