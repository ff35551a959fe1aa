# The controller missed lopsided outcomes, and withdrew a good plan

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** The best 5% of enhanced replies had no outcome. `ebb value` withheld the estimate, and the controller called the plan harmful.

**Cause:** Its test set the lean of the answered requests against the noise of the coin, which is far larger than that of which outcomes are missing.

**Fix:** Each cell also compares its answered requests with those that were assigned. The harm may show before the bias does, so a withdrawal made while the arms differ by one standard error is provisional: it ends if the bias is confirmed first.

**Test:** `TestAFewLopsidedOutcomesAreSeenAsSoonAsInAReport` in internal/value/uplift, and `TestHarmThatOnlyLopsidedOutcomesShowedIsForgiven` in internal/control/policy.
