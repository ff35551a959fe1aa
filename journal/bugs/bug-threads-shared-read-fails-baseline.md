# With threads, a read that a plan makes for baseline too can fail baseline (open)

**Found by:** A tester, which is a model.

**How it showed:** A service shared reads through a `concurrent.futures.Future`. When a plan led and ended, 20 of 4,300 requests got its error.

**Cause:** The read is on the plan's own thread, and the service passes its exception on.

**Why it is open:** Such a plan makes the same calls into Ebb as one that shares nothing, and baseline waits on an object that Ebb never sees. Only making every refused read would help, which ends the store's limit. The service must run the fill with `contextvars.Context().run`, as a Go service must [detach its context](bug-detached-fill-fails-baseline.md).

**Tests:** `test_a_read_on_a_plans_own_thread_gives_baseline_no_error_of_ebbs` is expected to fail.
