# With threads, a read that a plan makes for baseline too can fail baseline (partly open)

**Found by:** A tester, which is a model.

**How it showed:** A service shared reads through a `concurrent.futures.Future`. When a plan led and ended, 20 of 4,300 requests got its error.

**Cause:** The read is on the plan's own thread, and the service passes its exception on.

**A partial fix:** A flight's leader makes the future or event that the others wait on. Ebb marks each `threading.Condition` that a plan makes. While a baseline is blocked on one, the plan's work is shared, as a shielded task's is: a refused read is made on the plans' connections, the plan fails, and its ration pays. Nothing is guessed, so a flag that no baseline waits on changes nothing. A read asks again after it has told the agent of its refusal, since other threads run meanwhile.

Under gunicorn with two workers, 12 callers and one hot key:

| Flight | Failed before | Failed after |
|---|---|---|
| `Future`, threads | 3 of 12,449, and both workers stopped the plan | 0 of 16,163; 1 of 16,082, and one worker stopped it |
| `Event`, threads | not run | 0 of 15,821; 1 of 16,037, and one worker stopped it |
| `Future`, gevent | 1 of 12,166, and one worker stopped it | 0 of 15,515 |
| `Event`, gevent | not run | 2 of 16,058, and both stopped it |

So the failure is rarer, and not gone. With threads, 1,180 plans were served before both workers had stopped, against 16,390 for two stops in the four later runs. Those two were not traced.

A baseline that [awaits the future on a loop](bug-wrapped-future-fails-baseline.md) counts too.

**Cost:** Once a plan has run, each new `Condition` in the process takes about 0.4 µs more.

**Left:** A baseline that begins to wait just after the error is raised. A future that the plan did not make. gevent's events, which are compiled classes.
No rule closes the first. When Ebb must decide, nobody waits, and the plan has made the same calls as one that shares nothing. Only making every refused read would help, which ends the store's limit. So the service must still run the fill with `contextvars.Context().run`, as a Go service must [detach its context](bug-detached-fill-fails-baseline.md).
Treating every unset future of a plan's as shared was rejected: a plan that waits for a slow batcher would read on past its end.

**For what is left:** Ebb signs each error that it gives to a plan. A baseline that fails with one, or with an error that it caused, proves the sharing. The plan is then stopped in that process, and the log says what to change. So only the first such read in a process fails requests, at the cost of that plan's harvest.
Making that plan's later reads without a turn was rejected, since it would then never end. So was running baseline again, which may have side effects.

**Tests:** `test_flights.py` and `test_a_plan_whose_error_has_failed_a_baseline_is_not_started_again`. `test_a_read_on_a_plans_own_thread_gives_baseline_no_error_of_ebbs` is expected to fail.

**Tried, and undone:** Looking up the plan's stack for a caller that has an `except` clause and holds an unset `Event` or `Future`, and then treating the read as shared. The code is `bench/patches/single-flights-by-the-stack.patch`.
A new tester, also a model, broke it twice. A service's shutdown flag passed for a shared read, so ended plans read on and took baseline's connections: 4,808 of 5,684 and 417 of 3,044 requests failed, against none before. Under gevent the search itself raised `TypeError`. That is worse than this bug. `test_a_refused_read_that_nobody_can_share_is_not_made` has such a flag.
