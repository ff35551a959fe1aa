# Java's `close()` gave up on a large spool file

**Found by:** A tester, which is a model.

**How it showed:** Brief Java jobs that called `close()` at once did not send the 96,000 outcomes that another process had left.

**Cause:** `close()` stops waiting after 1 s with no batch back, and reading the file's first values took that long.

**Fix:** Each batch that is read counts as progress. The first job then sent all of them, in 6.7 s.

**Test:** `testReadingSavedValuesIsNoStall`.
