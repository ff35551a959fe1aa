# Under uWSGI, workers shared one session and then had none

**Found by:** A tester, which is a model.

**How it showed:** 7,850 of 7,850 requests got `no_agent`.

**Cause:** The client learned of a fork from Python's hooks, which uWSGI does not run.

**Fix:** All state is kept by process id. No thread starts in uWSGI before its fork, since a worker would inherit a held interpreter.

**Tests:** `test_a_worker_serves_a_plan_in_its_own_session_and_a_stop_keeps_its_outcomes`.
