# One shard or zone could carry all of a plan's limit

**Found by:** A tester, which is a model, at dba12d57. 0.4 has it too.

**How it showed:** Under `ebb limit 10% --plan`, the plan used 54% of the one shard of six that had its requests, or 26% of one zone of three.

**Cause:** The limit was one rate, from the spare cores of the whole pool.

**Fix:** That rate is divided by how far the fullest zone or shard is over its even part of the service's traffic, less a fifth for chance.

**Test:** `TestAPlansLimitHoldsInTheZoneOrShardThatHasItsTraffic`.

**Cost:** With uneven traffic, a limited plan gets less than its limit everywhere else.

**Left:** The leader knows where a service's requests are, and not where one plan's are. A plan that only one zone offers, in a service that is even, is still counted over the whole pool.
