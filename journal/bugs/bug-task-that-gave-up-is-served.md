# A plan whose task gave up on a job is served in part

**Found by:** A tester, which is a model, trying the fix for queued jobs.

**How it showed:** An asyncio plan's task let `job.result(timeout)` time out on a queued job, and returned without it. If the task had ended before the plan awaited it, or was awaited through `asyncio.shield`, 18 of 60 enhanced replies were partial. Version 0.4's client gave 23 of 60.

**Cause:** `PlanTask` counts as awaited only once it is given a callback. Awaiting a finished task adds none, and a shield's does not count. The task is then taken for background work, and what it gave up on is ignored.

**Fix:** What a task has needed counts for the plan once the plan has awaited it, shielded it, or asked for its result or its error. A task that raised counts too. That is kept apart from `awaited`, which also decides whether baseline may share a read, so batchers and shielded fills read as before.

On real processes, with a fifth of the jobs queued, 22 of 42 enhanced replies were partial with a shield, and 5 of 23 with a task that had ended. With the fix, 0 of 203 and 0 of 14 were.

**Cost:** A shielded task that leaves a job with the plan's context running now fails its plan, as an awaited one does.

**Left:** A task that the plan never awaits or asks, and that hands its result over by a queue, looks like a batcher. That is [the bug of hidden work](bug-timed-out-queued-job-served-in-part.md).

**Tests:** `test_a_plan_whose_task_has_given_up_on_a_job_is_unfinished` and `test_a_plan_may_take_a_task_that_has_left_work_in_the_background`.
