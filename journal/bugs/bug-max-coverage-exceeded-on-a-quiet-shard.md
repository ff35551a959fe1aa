# A segment on a quiet shard got twice its `max_coverage`

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** 20% of its requests attempted the plan, against 10%.

**Cause:** Its bar was set for the pool's mix of shard prices. Offers name no shard.

**Fix:** The bar is set for the cheapest shard.

**Test:** `TestMaxCoverageHoldsOnAShardWithRoom` in internal/control/policy.

**Cost:** a segment that is spread over shards with unlike prices gets less than its `max_coverage`. With one shard of four idle and three short of capacity, it got 2.7% of the 10% allowed, against 9.9% before. Offers that named their shard would win that back.
