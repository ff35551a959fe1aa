# After a restart, a stop counted gates that had ended as unheard

**Found by:** A tester, which is a model, at af91bf8d.

**How it showed:** With 3 healthy gates, it was confirmed at 3 of 6. [An earlier fix](bug-stop-forgets-long-cut-off-gate.md) caused this.

**Cause:** A save had only the gates' ids, so a successor kept each for a day.

**Fix:** It also has a hash of each one's address, and the time for which it still counts.

**Test:** `TestASuccessorForgetsGatesWhenItsPredecessorWouldHave` in internal/control/lease.

**Cost:** A gate that ends while no leader can hear of it, and whose address no other takes, is still counted for a day.
