# A threaded Python plan that used httpx on its own loop always failed

**Found by:** A model, while it checked [an earlier fix](bug-ignored-thread-served-in-part.md) against 0.4.

**How it showed:** `asyncio.run` of an httpx call, bare or inside `ebb.http`, failed with "the plan cancelled one of its tasks". A step in a task group of anyio's was never taken. 0.4 served all three, since it did not see such a loop.

**Cause:** anyio cancels its caller's task once it has connected. Only asyncio's own steps exempted their client.

**Fix:** The exemption is in the context, and the steps for threads set it too. A cancellation by a `connect_tcp` that has succeeded is no giving up. anyio's task groups take answers as asyncio's do.

**Tests:** `test_a_plan_that_uses_httpx_on_its_own_loop_is_whole` and `test_a_task_group_of_anyios_takes_its_answers_unless_it_is_cancelled`.
