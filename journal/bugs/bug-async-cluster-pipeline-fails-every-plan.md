# On an asyncio `RedisCluster`, `async with client.pipeline()` fails every plan (open)

**Found by:** A tester, which is a model.

**How it showed:** No plan was served and 26 failed, where 0.4 served 20 of 20. Baseline is unharmed.

**Cause:** By reading: entering the pipeline makes the plans' client ask for the cluster's slots. That is outside any read, so the guard on its connections refuses it.

**Fix:** None yet, for lack of time.

**Test:** `test_a_plan_may_enter_an_asyncio_clusters_pipeline` is expected to fail.
