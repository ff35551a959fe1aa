# Second choices took a plan past its limit

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** While a store kept stalling, the plan that requests turned to used 14% of its pool under a limit of 5%.

**Cause:** The toll counted on the first plan's recent chance of being booked.

**Fix:** A limited plan's toll is set as if every booking failed.

**Test:** `TestAPlansLimitHoldsWhenEveryRequestTurnsToItAsASecondChoice` in internal/control/policy.

**Cost:** While bookings succeed, such a plan gets less than its limit. In the tester's case it used 1.3% in all.
