# `ebb replicas` gave zones the wrong number of cores

**Found by:** A tester, which is a model, in a note on [another bug](bug-new-leader-multiplies-replica-advice.md).

**How it showed:** Two zones with 4 cores each were shown with 2.8 and 5.5. Their replicas had different numbers of slots.

**Cause:** Slots were turned into cores by one mean for the whole pool.

**Fix:** Each zone's gates count by what they report themselves.

**Test:** `TestEachZonesCoresAreCountedByItsOwnReplicasSlots`.

**Not changed:** The advice assumes the pool's mean, since it is for replicas that do not exist yet.
