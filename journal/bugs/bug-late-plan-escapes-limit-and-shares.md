# A plan that was always late ignored its limit, and took another service's share

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** It used 40% of the pool under a limit of 10%.

**Cause:** Costs are learned from finished work alone, so a call that held a slot for 150 ms counted as 5.

**Fix:** A plan's limit is divided by the CPU that gates have measured for each of its attempts, lost work included. Until there are 20 attempts, the plan's own mean size stands in. Where a pool is shared or limited, its price also counts what lost work takes beyond its cost. The learned cost stays as it was, since dispatchers [refuse by it](bug-slow-spell-kills-plan.md).

**Test:** `TestWorkThatIsLostCountsAgainstLimitsAndShares` in internal/control/services.

## The limit was still a forecast

On real processes the plan then used 14% and 12% over 20 s. Nothing set its use against its limit, so any error in the forecast stood.
The leader now keeps an overdraft: measured CPU time, less what the limit allows, and never under zero. It is paid back over 4 s. Three runs then used 8%, 7% and 9%.

`TestAPlanPaysBackWhatItUsesPastItsLimit` has slow spells, and used 10.9% without this. **Cost:** unused time is not saved up, so a plan with few attempts stays under its limit.
