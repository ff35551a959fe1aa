# A plan with its own event loop never got its answer

**Found by:** A tester, which is a model.

**How it showed:** Each left a thread and three files, until requests failed.

**Cause:** The session's thread set a future without waking its loop, which had no timer.

**Fix:** Any thread may wake a waiting step, and each wait ends at the cutoff by itself.

**Tests:** `test_a_plan_with_a_loop_of_its_own_is_woken_by_its_answer`.
