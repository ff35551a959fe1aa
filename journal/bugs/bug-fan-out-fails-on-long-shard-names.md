# `FanOut` had an unstated limit on its shards' names

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** With 200 names of 128 bytes, every plan failed.

**Cause:** An order had to fit in 32 KiB, so that a job can repeat its names. But a job names only one shard.

**Fix:** The stated limits are the only ones: 1,024 names of 128 bytes. A cell likewise takes 512 stores, as many as there may be pools.

**Tests:** `TestAnOrderHasRoomForTheMostShardsWithTheLongestNames` in internal/dispatch, and `TestAnOrderListsShardsUpToTheLimits` in place.
