# A plan that abandoned an asyncio `gather` was served in part

**Found by:** A tester, which is a model.

**How it showed:** The manual warned of it: `asyncio.wait([gather(...)], timeout=...)`, and then a default.

**Cause:** The callback of `gather` took each answer for the task that had made it, whether or not that still waited.

**Fix:** It had been thought to need a patch of asyncio. But that callback asks Ebb's task for its result, so Ebb can find the one future that it fills, and give it a class that holds the answers until its own result is taken. A `shield`'s future cannot be changed so, and passes answers on only to the tasks and gathers that await it at that moment. This rests on private names of asyncio, and passes on Python 3.10, 3.12 and 3.14.

A plan's own threads and loops [came later](bug-ignored-thread-served-in-part.md).

**Tests:** `test_an_abandoned_task_gather_or_shield_takes_nothing`.
