# Under gevent, a waiting plan was charged for baseline's CPU

**Found by:** A tester, which is a model.

**How it showed:** 99% of requests ended `starved`.

**Cause:** Greenlets share the thread whose clock was read.

**Fix:** While a plan runs in a greenlet, a tracer takes other greenlets' time off its clock. Leaving out only Ebb's own waits was rejected, since an HTTP library waits and computes in one step.

**Tests:** `test_under_gevent_a_plan_is_not_charged_for_what_runs_while_it_waits`.
