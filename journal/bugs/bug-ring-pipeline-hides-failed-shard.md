# A missing key hid a Ring's failed shard

**Found by:** A tester, which is a model.

**How it showed:** With one shard paused, enhanced replies had empty values for all its rows.

**Cause:** go-redis 9.17.3 set no error on the commands of a shard that gave no connection. A Ring returns only the first shard's error, here `redis.Nil`.

**Fix:** Ebb requires go-redis 9.24.1, which sets them. A hook on each shard would have done the same with more code.

**Tests:** `TestAMissingKeyHidesNoShardThatGaveNoConnection`, for a network's error and for one from Redis.
