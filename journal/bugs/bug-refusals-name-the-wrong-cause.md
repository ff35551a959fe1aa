# `shard_busy` and `refused` were not always true

**Found by:** Testers, which are models.

**How it showed:** 39% of replies said `shard_busy` in a cluster with no shards. A plan whose `Local` found no CPU quota said `refused`, though its earlier stages had run.

**Cause:** Plans on stores are booked as those on shards are, and every refused booking had one name. `Local` did not look at what had run.

**Fix:** Only a plan with a stage on shards is `shard_busy`, and others are `refused`. A plan that has done some work is `late`, as when a dispatcher drops it.

**Tests:** `TestOnlyAPlanOnShardsIsSaidToFindOneBusy` and `TestAPlanWithNoRoomForALaterStageIsNotRefused`.
