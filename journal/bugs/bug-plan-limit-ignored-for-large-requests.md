# A plan with large requests ignored its limit

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** It used 35% of its pool under a limit of 10%.

**Cause:** The limit became attempts a second by the mean size of all plans' requests. Exploration used the same mean.

**Fix:** A plan's limit is divided by the CPU that gates have measured for each of its attempts, lost work included. Until there are 20 attempts, the plan's own mean size stands in. Exploration is counted in attempts, and inside the limit.

**Test:** `TestAPlansLimitHoldsWhateverTheSizesOfOtherPlansRequests` in internal/control/services.

**What failed:** At first, attempts for which no gate had reported counted as costing nothing, and the division by zero closed the plan. An attempt now counts for at least its cost.
