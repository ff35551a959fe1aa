# The adapter dropped the arguments of an asyncio cluster's `initialize`

**Found by:** A tester, which is a model, reading the source of a redis-py later than 7.4.0. That version was not run.

**Cause:** The adapter replaced `initialize` with a function of no arguments. The later version passes one, so baseline's commands would raise `TypeError` whenever the client looked for its nodes.

**Fix:** All arguments are passed on.

**Test:** `test_a_cluster_that_finds_its_nodes_with_options_gets_them`, with a subclass that takes such an argument.

**Other versions:** None later than 7.4.0 could be installed, so the fix has still not met one that needs it. `test_redis.py` was run on 7.1.0, 6.4.0 and 5.0.4. Only tests of what those lack failed: `disconnect_if_needed`, and in 5.0.4 a cluster's transactions. With 4.6.0 and 4.3.5, `store` raises at once for an asyncio client, which has no `aclose`. The code of 0.4 needs that too, and the manual now names the oldest version.
