# A Python plan whose executor's job timed out in the queue was served in part

**Found by:** A tester, which is a model.

**How it showed:** A plan waited 10 ms for a read on a busy `ThreadPoolExecutor`, caught the timeout and cancelled the job. 25 of 100 and 21 of 101 enhanced replies lacked that read. 0.4 has it too.

**Cause:** Only a step that had begun was counted, and the job had not begun. The same held for a thread, and for a task that `asyncio.wait` left behind at a semaphore.

**Fix:** A scope notes the work that it needs, and fails if any has not run to its end by the return. It needs what it has waited for or cancelled, in any way that the standard library has, and what it has started as `copy_context().run`. The client inside a step is exempt, as is a task that the plan never awaits.

**Rejected:** Failing at each timeout, which ends a plan that polls a job until it is done. Needing every job that a plan submits, which ends a plan whose library sends a metric on an executor.

**Cost:** A plan that gives its context to a job and leaves it running now gets baseline, with an error that says why.

**Left:** A wrapper can hide the context, as in `submit(lambda: context.run(read))`. If the plan then waits only on a queue of its own, it makes the same calls as the one that sends a metric. `test_a_plan_that_gives_up_on_hidden_work_through_a_queue_is_unfinished` is expected to fail. [Java](bug-java-plan-gives-up-on-its-own-job.md) has the same kind.

**Tests:** `test_a_plan_that_gives_up_on_a_queued_job_is_unfinished`, and `test_waits.py`.
