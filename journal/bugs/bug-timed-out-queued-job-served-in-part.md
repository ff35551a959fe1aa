# A Python plan whose executor's job times out in the queue is served in part (open)

**Found by:** A tester, which is a model.

**How it showed:** A plan waited 10 ms for a read on a busy `ThreadPoolExecutor`, caught the timeout and cancelled the job. 25 of 100 and 21 of 101 enhanced replies lacked that read. 0.4 has it too.

**Cause:** Only a step that has begun is counted, and the job had not begun.

**Fix:** None yet, for lack of time. A plan's `Future.result` or `Thread.join` that times out could count as an unfinished step.

**Test:** `test_a_plan_that_gives_up_on_a_queued_job_is_unfinished` is expected to fail.
