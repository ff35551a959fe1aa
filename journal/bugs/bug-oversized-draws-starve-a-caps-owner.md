# Draws that were too large for a cap took it from other relays

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A service far inside its share had up to 82% of its attempts capped.

**Cause:** A relay counted every refused draw as demand, and slices go by demand.

**Fix:** The delegation has each cap's total. A draw over that is refused, and is no demand on any cap.

**Test:** `TestADrawLargerThanItsWholeCapIsNoDemand` in internal/control/fanout.
