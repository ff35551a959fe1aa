# Borrowed reserved gates stayed for 30 s after a zone had its own

**Found by:** A tester, which is a model, at 63306ff8. 0.4 has it too.

**How it showed:** About 60% of the zone's extra work went on running in another zone.

**Cause:** Only a replica was forgotten when its loan ended. A reserved gate counted as lost, so its place was kept, and it took work there.

**Fix:** Any gate is forgotten when its loan ends. The tester's script then saw no job in the other zone.

**Test:** `TestAZoneGivesBackReservedGatesOnceItHasItsOwn`.

**Cost:** A zone whose gates start one by one has only those meanwhile.
