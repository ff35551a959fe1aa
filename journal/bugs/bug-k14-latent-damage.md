# Damage built up unseen on two copies

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With one bit flipped on each of two nodes, the loss of the third disk left nothing readable.

**Cause:** Nothing read old tables.

**Fix:** Each node checks every table's checksums at start and then over and over, and copies a sound database if one fails. A table that the disk cannot read counts as damaged. A damaged leader hands over, and a damaged follower is not shown as one. If the database later opens and scans clean, the suspicion is dropped.

**Test:** `TestDamageIsMendedThoughNothingReadsIt`.

**Later:** [two damaged databases mend each other](bug-damaged-pair-cannot-mend.md).

**Slow to report:** pebble searches a bad block for the flipped bit before it says so, which took 15 s of a core for a block of 400 KiB. The test uses a small one.

**Cost:** by its rests, a tenth of a core during a scan and at most a hundredth over time.
