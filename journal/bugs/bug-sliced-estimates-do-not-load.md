# A ledger that saved its estimates in slices did not open

**Found by:** A tester, which is a model. No release wrote such a folder.

**How it showed:** A ledger that 63306ff8 had written, with over 4,096 estimates of named outcomes, was `disk_failed` under a later build: "saved estimator: unexpected EOF".

**Cause:** [An earlier fix](bug-splice-mixes-pieces-of-estimates.md) changed what the pieces of an estimator mean, and read only the new kind.

**Fix:** Slices are numbered from 0, and pieces that stand alone from 1. Both are read. The next checkpoint writes the new kind.

**Test:** `TestEstimatesThatWereSavedAsSlicesOfOneValueLoadWhole`.
