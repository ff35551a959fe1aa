# A plan that stopped waiting for its executor's jobs was served in part

**Found by:** A tester, which is a model.

**How it showed:** With `concurrent.futures.wait` and a timeout, 1,299 enhanced replies lacked a page.

**Cause:** A step on a thread counted as taken when it ended.

**Fix:** Ebb finds the job's future on the step's stack, and counts the step once that future's `result` has returned. A plan that only waits for its jobs must now call it. A bare thread has no result to follow, and [stays open](bug-abandoned-gather-served-in-part.md).

**Tests:** `test_a_step_in_an_executors_job_counts_only_if_its_result_is_taken`.
