# A single caller's `Record` was held for ever after one overlap

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** Each call took about 450 ms instead of 17.

**Cause:** A lone caller that pauses for longer than it is held always earned more credit for holding.

**Fix:** Holding ends once five records in a row have left alone.

**Test:** `TestASingleCallerIsNotHeldForLongAfterAnOverlap` in internal/control/peer.

**Tried first:** no credit for a record that leaves alone, and then ending after three. Both broke the existing limit on writes at 6 records a second (0.61 and just over 0.50, against 0.5).
