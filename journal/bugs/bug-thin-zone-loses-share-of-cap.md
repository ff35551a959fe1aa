# A service lost its share of a cap if its plan ran only in a thin zone

**Found by:** A tester, which is a model. It was trying to break [the fix for zones' limits](bug-zone-limit-rests-on-fleets-mix.md), which caused this.

**How it showed:** A service was guaranteed 1,400 of a cap's 2,000 rows/s. Its plan that drew on the cap ran only in a zone with 1% of its requests. It got 167 and 347 rows/s, and the other service took the rest.

**Cause:** A zone with under 100 offers in the sample is priced for the fleet's mix, and a larger one for its own. So the large zone counted none of the plan, and the thin one counted 1% of its requests.
The sum over zones missed nearly all the demand, and the share was lent out. Caps' prices and plans' tolls rested on the same sum.

**Fix:** `totalDemand` also sums every zone's own offers, however few, and takes the larger sum for each plan. No sum is lower than before. Each zone's pools are priced from the same offers as before, and nothing changes for a service that has no limit and shares nothing.

**Test:** `TestAShareOfACapHoldsForAPlanThatRunsOnlyInAThinZone`. The two services asked for 2,367 and 1,873 rows/s before, and now ask for 1,320 and 595. In one rerun of the tester's case on real processes, they got 1,113 and 575.

**Cost:** Each sum weighs thin zones' offers once more. A plan that thin zones never offer is still counted in them at the fleet's mix, so it can get less than its part of a cap.

**Left:** A zone with no offer in the sample still has the fleet's mix, and so does a thin zone's part of a plan's target in `ebb status`.
