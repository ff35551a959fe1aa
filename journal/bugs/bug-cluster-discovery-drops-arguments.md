# The adapter dropped the arguments of an asyncio cluster's `initialize`

**Found by:** A tester, which is a model, reading the source of a redis-py later than 7.4.0. That version was not run.

**Cause:** The adapter replaced `initialize` with a function of no arguments. The later version passes one, so baseline's commands would raise `TypeError` whenever the client looked for its nodes.

**Fix:** All arguments are passed on.

**Test:** `test_a_cluster_that_finds_its_nodes_with_options_gets_them`, with a subclass that takes such an argument.
