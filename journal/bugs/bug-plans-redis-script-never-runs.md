# A Python plan could never load its script

**Found by:** A tester, which is a model.

**How it showed:** On a Redis with no scripts, 18 plans failed, none was served, and 3,839 ended as `store_busy`.

**Cause:** `NOSCRIPT` ended the plan, so its `SCRIPT LOAD` was refused.

**Fix:** As in Go, it stays an unfinished step until the plan runs that script with the same keys and arguments.

**What failed first:** Under asyncio the error was raised again inside the command's outer step, which still failed the plan.

**Tests:** `test_a_plan_loads_a_missing_script`, `test_a_missing_script_must_run_for_the_same_keys`.
