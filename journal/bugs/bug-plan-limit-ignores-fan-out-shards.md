# A plan's limit ignored the shards that its requests fan out to

**Found by:** A tester, which is a model, at 63306ff8. 0.4 has it too.

**How it showed:** Under `ebb limit 10% --plan`, a `fan_out: all` plan kept the 2 shards of 12 that its requests listed 50% busy.

**Cause:** Clients counted only `Request.Shard`, so all shards seemed equally busy.

**Fix:** A request with no `Shard` counts for one of its `Shards`, at random. The two shards were then 11% busy.

**Test:** `TestAPlansLimitHoldsOnTheShardsThatItFansOutTo`.

**Cost:** One more lookup for such a request.

**Left:** A request that sets `Shard` counts only for that. If its `Shards` are less even, [the plan is spread less evenly than its service](bug-bursts-pass-plan-limit.md).
