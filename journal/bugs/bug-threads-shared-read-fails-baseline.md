# With threads, a read that a plan makes for baseline too failed baseline (partly open)

**Found by:** A tester, which is a model.

**How it showed:** A service shared reads through a `concurrent.futures.Future`. When a plan led and ended, 20 of 4,300 requests got its error.

**Cause:** The read is on the plan's own thread, and the service passes its exception on.

**Fix:** Such a plan makes the same calls into Ebb as one that shares nothing, but its stack differs. Before Ebb gives a read an error, it looks for a caller that has an `except` clause and holds an unset `Future` or `Event`, in a variable or a variable's field. The read is then [treated as a shielded one](bug-shared-read-fails-baseline.md): it is made, the plan fails, and the plan's starts are rationed. It also stops waiting for its turn within 5 ms of a thread's waiting on that object. A turn that comes within 5 ms costs no look.

Errors that Ebb gives a plan are marked. If a baseline raises one, or an error caused by one, all of that plan's later reads count as shared, until the process next connects to its agent.

**Rejected:** Making every refused read, which ends the store's limit. Making every read under an `except`, since tracing and retry wrappers would have most plans rationed. Running baseline again, which repeats its side effects. An error that `except Exception` does not catch, which leaves the waiters hanging.

**Still open:** Where threads share a read by other means, such as a queue, the requests that wait for the first refused read still fail. Nothing tells that plan from one that shares nothing until then.

**Tests:** `test_a_read_on_a_plans_own_thread_gives_baseline_no_error_of_ebbs`, `test_a_baseline_that_follows_a_plans_thread_does_not_wait_for_a_frozen_agent` and `test_a_refused_read_that_nobody_can_share_is_not_made`. `test_a_read_that_threads_share_through_a_queue_gives_baseline_no_error` is expected to fail for the first request, and passes for the second.
