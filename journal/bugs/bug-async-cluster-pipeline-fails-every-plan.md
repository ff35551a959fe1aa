# On an asyncio `RedisCluster`, `async with client.pipeline()` failed every plan

**Found by:** A tester, which is a model.

**How it showed:** No plan was served and 26 failed, where 0.4 served 20 of 20. Baseline is unharmed.

**Cause:** By reading: entering the pipeline makes the plans' client ask for the cluster's slots. That is outside any read, so the guard on its connections refuses it.

**Fix:** When a plan makes the client find its nodes, that is a read of its own.

**Elsewhere:** A plan's `mget_nonatomic` did the same on baseline's client, after a `MOVED` or before its first use. The guard refused it, and redis-py then closed all of baseline's connections. A plan now uses the plans' client for both.

**Tests:** `test_a_plan_may_enter_an_asyncio_clusters_pipeline` and `test_a_plans_mget_nonatomic_leaves_baselines_client_alone`.
