# The first asyncio plan broke every later anyio task group

**Found by:** A tester, which is a model.

**How it showed:** With the eager task factory, all requests failed from then on, even after a stop.

**Cause:** Ebb's task factory stayed on the loop, and anyio no longer knew the one behind it.

**Fix:** The loop has Ebb's factory only during a turn of a plan's task. Making it look like the earlier one was rejected, since other code may compare it by identity.

**Tests:** `test_baseline_never_sees_ebbs_task_factory`.
