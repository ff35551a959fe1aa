# A damaged database was never copied if the disk was failing at start

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** The node announced a copy, and made none beside two sound nodes.

**Cause:** Only the first attempt to open the folder dialed the peers after finding damage.

**Fix:** A node dials its peers after any failure of its disk.

**Test:** `TestDamageIsMendedThoughNothingReadsIt`.
