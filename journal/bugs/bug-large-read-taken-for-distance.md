# A large read was taken for the store's distance

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A plan's read of 16 ms raised the limit from 3.5 to 19 ms, and p99 by half.

**Cause:** Reads that all take the same time were taken for a round trip.

**Fix:** Baseline's reads are timed, and the distance is at most the quickest of them. The case has 1.02 times the p99.

**Tests:** `TestALargeReadIsNotTakenForDistance` in internal/control/policy.

**What failed:** Timing only reads with no error. A missing key is one, so the distance came back for 15 s, and p99 rose by 62%. The case passed all the same, since that was in its warm-up.

**Cost:** The case's plan is served every 2 s.

**What remains:** If no baseline reads the store through Ebb, plans' reads still set the distance.
