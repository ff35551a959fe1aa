# A graceful stop of uvicorn lost outcomes

**Found by:** A tester, which is a model.

**How it showed:** SIGTERM lost 139 to 223 of the last 300 with the agent up, and all with it down.

**Cause:** Only an `atexit` function saved them, and uvicorn ends by raising the signal again.

**Fix:** [The spool](../outcomes-in-a-spool.md) has each outcome from when it is recorded.

**Tests:** `test_a_worker_serves_a_plan_in_its_own_session_and_a_stop_keeps_its_outcomes`, and `TestEveryClientConformsHoweverItEnds` in cmd/ebb.
