# An old disk with a moved pilot's id never took its seat

**Found by:** A tester, which is a model, with random moves, cuts and old disks.

**How it showed:** Started before `ebb members add`, the node stayed `starting` until it was restarted.

**Cause:** A running node checked that its id had a seat, but not at which address.

**Fix:** It reopens when a larger group has its id at another address, and start-up gives it a new one.

**Test:** `TestAnOldDiskWithAMovedPilotsIDTakesTheSeatThatItIsGiven`.
