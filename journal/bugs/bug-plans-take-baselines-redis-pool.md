# Python's plans took baseline's Redis connections

**Found by:** A tester, which is a model.

**How it showed:** With `Redis(connection_pool=pool)`, 30 of 2,837 requests failed with `MaxConnectionsError`.

**Cause:** `store` called its function twice, and assumed two pools.

**Fix:** If both clients have one pool, plans get a new one of the same class and settings. A function that returns one `RedisCluster` twice is refused at once, since that cannot be copied.

**Rejected:** Refusing those plans, since a shared pool is how redis-py is usually used.

**Tests:** `test_plans_get_their_own_pool`.
