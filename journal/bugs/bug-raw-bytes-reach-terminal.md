# `ebb value` wrote a segment's raw bytes to the terminal

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A segment with the bytes 0x9b and 0xff was printed as it was.

**Cause:** A byte that is not UTF-8 reads as U+FFFD, which is graphic.

**Fix:** `Printable` quotes text that is not UTF-8.

**Test:** `TestBytesThatAreNotTextAreQuoted` in internal/ops/statusview.
