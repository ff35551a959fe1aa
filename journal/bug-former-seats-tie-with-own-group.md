# A stranger's former seats tie with the caller's own group

**Open.**

**Found by:** A tester, which is a model. 2382866 caused it.

**How it showed:** One cluster started on a, b, c and moved away. Another was made on a, b, c, and later gave a back to the first. With the list a, b, c, `ebb stop --wait` stopped the stranger and exited 0. One new relay in four sent it all its acknowledged outcomes.

**Cause:** `Roster.Hear` counts present and former seats alike, so 2 against 1 becomes 3 against 3, and the first to speak wins. With a full claim, the other addresses are not asked.

**Fix:** Not tried yet. Present seats could break the tie, but the survivor of a rebuild has more of those than the rebuilt leader, and must not win. 2382866 stays, since the ties that it ends need only one reused machine.

**Test:** `TestAStrangerThatTiesWithTheCallersOwnGroupIsLeft` is expected to fail. It also has the tie with an address that the caller's group never held.
