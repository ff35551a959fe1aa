# A corrected price did not reach the hours that 0.4 had costed

**Found by:** A tester, which is a model.

**How it showed:** After an upgrade and a correction, old hours cost 100 where 100,000 was configured.

**Cause:** Version 0.4 saves no hours by pool, and only an account with no cost at all was given a pool.

**Fix:** Any hours that no pool has are split as the plan's stages' costs are. For a plan on one pool that is exact, and they take its present price.

**Left:** for a plan on several pools, the split was never recorded. Its cost stays as 0.4 had it, and later changes of price apply by the declared split.

**Test:** `TestACorrectedPriceReachesTheHoursThatVersion04Costed`.
