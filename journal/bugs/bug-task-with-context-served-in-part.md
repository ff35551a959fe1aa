# A plan that ignored a task made with `context=` was served

**Found by:** A tester, which is a model.

**How it showed:** About a tenth of enhanced replies had one of their two answers.

**Cause:** A task got its set of answers through the context that it copied. A given context, and a bare `asyncio.Task`, had the parent's.

**Fix:** A task puts its own set in place at each turn. A step in a bare `asyncio.Task` fails the plan. Counting it if something then awaits the task was tried, and missed a later timeout.

**Tests:** `test_an_abandoned_task_gather_or_shield_takes_nothing`.
