# A plan's limit ignores the shards that its requests fan out to

**Found by:** A tester, which is a model, at 63306ff8. 0.4 has it too.

**How it showed:** Under `ebb limit 10% --plan`, a `fan_out: all` plan kept the 2 shards of 12 that its requests listed 50% busy.

**Cause:** Clients count only `Request.Shard`, so all shards seem equally busy.

**Tried, and undone:** A request with no `Shard` counted for one of its `Shards`, at random (3f61d55f, kept as [a patch](../../bench/patches/count-fan-out-shards.patch)). The two shards were then 11% busy.
But a service has one table of shards for all its pools, and another tester found two new bugs at 2802e179:

- A fan-out over one pool hid a hot shard of another. Under a limit of 10% that was 41 to 60% busy, and had been 9 to 12%.
- The other pool took those requests for ones whose shard has no gate, and saw a fifth of the service's demand. The owner of 70% of it got 46 to 55%, with no limit set.

**Fix:** None. Leaving out the names that a pool lacks is not enough, since pools may share names. Reports must count shards for each pool, which needs a new field.

**Tests:** `TestAPlansLimitHoldsOnTheShardsThatItFansOutTo` is expected to fail. `TestAFanOutOverAnotherPoolHidesNoHotShardFromALimit` fails with the patch.
