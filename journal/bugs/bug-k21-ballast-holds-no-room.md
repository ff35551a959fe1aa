# The ballast held no room

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** On ext3, and in a folder copied with `cp -a`, `BALLAST` was empty, so a prune on a disk that others had filled stopped the node.

**Cause:** The room was reserved by `fallocate` in a file of size 0, and only the file's existence was checked.

**Fix:** The ballast is random bytes, and is written again whenever it is short. A failure is a warning.

**Test:** `TestABallastThatHoldsNothingIsWrittenAgain` in internal/value/ledger.

**Cost:** up to 64 MiB are written once, in the background.
