# A relay that got its cell back replaced a newer cut with its own older one

**Found by:** A tester, which is a model, at 866f7b5c.

**How it showed:** Inside a rest of 40 s, the plan had 108 attempts a second. [An earlier fix](bug-restarted-front-end-lifts-cut.md) made this likely.

**Cause:** A scope kept any cut that it had, in place of one that was handed over.

**Fix:** The deeper of the two holds.

**Test:** `TestOfTwoRestoredCutsTheDeeperHolds` in internal/control/governor.
