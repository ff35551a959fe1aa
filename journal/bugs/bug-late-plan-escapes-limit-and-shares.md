# A plan that was always late ignored its limit, and took another service's share

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** It used 40% of the pool under a limit of 10%.

**Cause:** Costs are learned from finished work alone, so a call that held a slot for 150 ms counted as 5.

**Fix:** A plan's limit is divided by the CPU that gates have measured for each of its attempts, lost work included. Until there are 20 attempts, the plan's own mean size stands in. Where a pool is shared or limited, its price also counts what lost work takes beyond its cost. The learned cost stays as it was, since dispatchers [refuse by it](bug-slow-spell-kills-plan.md).

**Test:** `TestWorkThatIsLostCountsAgainstLimitsAndShares` in internal/control/services.

On real processes and shared cores, the plan then used 14% and 12% over 20 s, which is about 60 attempts. Whether that excess is chance is not known.
