# With threads, a read that a plan makes for baseline too can fail baseline (open)

**Found by:** A tester, which is a model.

**How it showed:** A service shared reads through a `concurrent.futures.Future`. When a plan led and ended, 20 of 4,300 requests got its error.

**Cause:** The read is on the plan's own thread, and the service passes its exception on.

**Why it is open:** Such a plan makes the same calls into Ebb as one that shares nothing, and baseline waits on an object that Ebb never sees. Only making every refused read would help, which ends the store's limit. The service must run the fill with `contextvars.Context().run`, as a Go service must [detach its context](bug-detached-fill-fails-baseline.md).

**Partly fixed:** Ebb signs each error that it gives to a plan. A baseline that fails with one, or with an error that it caused, proves the sharing. The plan is then stopped until the client next connects, and the log says what to change. So only the first such read in a process fails requests, at the cost of that plan's harvest.
Making that plan's later reads without a turn was rejected, since it would then never end. So was running baseline again, which may have side effects.

**Tests:** `test_a_plan_whose_error_has_failed_a_baseline_is_not_started_again`. `test_a_read_on_a_plans_own_thread_gives_baseline_no_error_of_ebbs` is expected to fail.

**Tried, and undone:** Looking up the plan's stack for a caller that has an `except` clause and holds an unset `Event` or `Future`, and then treating the read as shared. The code is `bench/patches/single-flights-by-the-stack.patch`.
A new tester, also a model, broke it twice. A service's shutdown flag passed for a shared read, so ended plans read on and took baseline's connections: 4,808 of 5,684 and 417 of 3,044 requests failed, against none before. Under gevent the search itself raised `TypeError`. That is worse than this bug. `test_a_refused_read_that_nobody_can_share_is_not_made` has such a flag.
