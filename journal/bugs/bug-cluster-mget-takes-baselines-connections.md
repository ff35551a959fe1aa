# A plan's `mget_nonatomic` took baseline's connections

**Found by:** A tester, which is a model.

**How it showed:** 30 of 1,156 requests failed with `MaxConnectionsError`.

**Cause:** redis-py names baseline's nodes as the command's targets, and each node carries its own pool.

**Fix:** The plans' client replaces each target by its own node of that name. Every node of baseline's refuses a plan, and those of plans give a connection only inside a read. So a way that nobody has thought of fails the plan, and not a request.

**Tests:** `test_a_plan_that_names_baselines_nodes_uses_its_own`, `test_a_plan_cannot_use_a_node_by_itself`.
