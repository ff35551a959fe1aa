# A dead replica for plans failed the Python requests that shared a read

**Found by:** A tester, which is a model, by reading, after [the same bug in Go](bug-dead-replica-fails-shared-read.md). A fixer, also a model, reproduced it with a real Redis and a scripted agent.

**How it showed:** `connect` gave the plans' client another server, as a sentinel's replicas or a balancer can. A baseline that joined a plan's shielded read got that server's `ConnectionError`, though its own was sound.

**Cause:** A read that began on the plans' client kept whatever that client got.

**Fix:** The plan fails, and baseline's client makes the round trip, if that cannot run a write twice. Either its commands are on a list of those that only read, or the plans' pool gave it no connection, or a replica refused all of it. redis-py shakes hands before its pool gives a connection, so a proxy that takes one and closes it is covered. So is a read whose answer is lost.

**Designs that were dropped:**

- Sending again only once baseline is seen to wait. It awaits a batcher's future unseen, and it can join a task that has just failed.
- Sending every such read at once. A plan that has filled its own pool would then fill baseline's. So reads that baseline is not seen to wait for go one at a time, and each spends the plan's ration.

**Tests:** In clients/python/tests/test_redis.py, `test_shared_work_that_the_plans_client_fails_goes_to_baselines_unless_it_may_have_written`, `test_a_baseline_that_joins_a_read_gets_its_answer_though_the_plans_server_dies` and `test_shared_reads_that_baseline_has_not_joined_take_one_of_its_connections_at_a_time`. Without the fix, 30 of their 34 cases fail. The other four are writes that must not be sent again.

**Cost:** While its client is failing, a plan can hold one of baseline's connections in each process. A pipeline in a plan copies its list of commands.

**What remains:** A shared write whose answer is lost keeps its error, as it must. So do a cluster's pipeline, one that watches keys, [a scan's later pages](bug-pythons-shared-scan-changes-server.md), and any client that is wrapped by hand in `ebb.read`. `test_a_shared_pipeline_that_watches_keys_is_answered_though_the_plans_server_is_dead` is expected to fail.

**Since then:** [the handle decides](../the-handle-decides.md), which removed the cause.
