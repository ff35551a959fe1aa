# An asyncio plan that gives up on `loop.run_in_executor` is served in part (open)

**Found by:** A tester, which is a model.

**How it showed:** A plan left such a job behind with `asyncio.wait(timeout=...)`. 14 of 61 and 15 of 60 enhanced replies lacked its read. 0.4 has it too.

**Cause:** By reading: asyncio itself calls the job's `result()`, in the plan's context, and Ebb takes that for the plan's use of the answer.

**Fix:** None yet, for lack of time. The answers should pass to the loop's future, and be taken when that is awaited.

**Test:** `test_a_plan_that_ignores_a_job_of_its_loops_executor_is_unfinished` is expected to fail.
