# A plan whose task gave up on a job is served in part

**Found by:** A tester, which is a model, trying the fix for queued jobs.

**How it showed:** An asyncio plan's task let `job.result(timeout)` time out on a queued job, and returned without it. If the task had ended before the plan awaited it, or was awaited through `asyncio.shield`, 18 of 60 enhanced replies were partial. Version 0.4's client gave 23 of 60.

**Cause:** `PlanTask` counts as awaited only once it is given a callback. Awaiting a finished task adds none, and a shield's does not count. The task is then taken for background work, and what it gave up on is ignored.

**Fix:** None yet, for lack of time. The one to try counts a task as awaited when the plan takes its result, also through a shield, without taking a batcher for the plan's own.

**Test:** `test_a_plan_whose_task_has_given_up_on_a_job_is_unfinished` is expected to fail.
