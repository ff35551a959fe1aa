# Each burst took two or three times a plan's limit

**Found by:** A tester, which is a model, at dba12d57. 0.4 took five times.

**How it showed:** Under `ebb limit 10% --plan`, with requests for 5 s in every 20, each burst used 21 to 34% of the pool.

**Cause:** The limit is a toll, which admits a share of requests. It was set for the recent mean rate, so it fell in each lull, and the overdraft was paid back there for nothing.

**Fix:** The toll is set for the plan's most requests of the last 70 s.

**Test:** `TestAPlansLimitHoldsInEachBurst`. Its bursts had up to 2.2 times the attempts of steady traffic, and now have 1.2.

**Cost:** For 70 s after traffic falls, a limited plan gets as much less than its limit.

**Left:** A first burst, also for a new leader, as with [the safe start](bug-bursts-bypass-safe-start.md). `TestAPlansLimitHoldsInAFirstBurst` is expected to fail.
