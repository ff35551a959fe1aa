# Each read of a large damaged block took many seconds

**Found by:** A tester, which is a model.

**How it showed:** Mending a ledger's database stalled for over 110 s on crowded cores. In a test, three reads of a damaged block of 1 MiB took 56 s.

**Cause:** When a checksum is wrong, pebble flips each bit of the block's first 40 KiB and sums the whole block again, only to name the bit in its error. That is up to 327,680 sums, at every scan, load and splice, and the database cannot close meanwhile.

**Fix:** A block of 16 KiB or more is checked as it is read from the file, so pebble never sees a bad one. The same test takes 0.1 s.

**Test:** `TestALargeBlockIsFoundDamagedWithoutASearchForTheBit`. It also reads, scans and compacts sound blocks, so it fails if pebble changes how it reads or sums them.

**Cost:** Large blocks are summed twice when they are read. That was not measured; by the figures above, one sum of 1 MiB takes about 60 µs.
