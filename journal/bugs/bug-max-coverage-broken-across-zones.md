# A segment passed its max_coverage once zones differed in price

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With another zone stopped or full, a limit of 20% gave 75%.

**Cause:** The bar was set for the sum over zones, as if each had the fleet's mix of segments.

**Fix:** The bar keeps the limit in the cheapest zone, as it already did on the cheapest shard. Each zone is tried on all of the segment's offers, since the greatest of three small samples would err high.

**Test:** `TestMaxCoverageHoldsForASegmentThatLivesInTheCheapestZone` in internal/control/services.

**Cost:** A segment that is spread over zones of unequal price gets less than its limit.
