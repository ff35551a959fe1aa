# An asyncio plan that gave up on `loop.run_in_executor` was served in part

**Found by:** A tester, which is a model.

**How it showed:** A plan left such a job behind with `asyncio.wait(timeout=...)`. 14 of 61 and 15 of 60 enhanced replies lacked its read. 0.4 has it too.

**Cause:** By reading: asyncio itself calls the job's `result()`, in the plan's context, and Ebb takes that for the plan's use of the answer.

**Fix:** asyncio's copy takes nothing. In a plan, `wrap_future` gets a future of Ebb's, which passes the job's answers to whoever takes its result, as a task does. That covers `run_in_executor`, `to_thread` and uvloop.

**Rejected:** Wrapping `run_in_executor`, which misses `wrap_future`. Giving the answers to whoever waits when the job ends, which fails a plan that awaits it later.

**Cost:** Once a plan has run, every `create_future` in the process passes through one more Python call.

**Tests:** `test_a_plan_that_ignores_a_job_of_its_loops_executor_is_unfinished` and `test_a_step_in_a_loops_job_counts_only_if_its_future_is_taken`.
