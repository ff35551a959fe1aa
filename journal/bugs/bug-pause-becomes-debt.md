# A pause of the process was charged as extra work

**Found by** a tester, which is a model.

**How it showed.** A gate under `ebb limit 10%` was stopped for 8 s with a job in hand. It then did no extra work for 80 s.

**Cause.** The scheduler charged every running job for the whole time since it was last called.

**Fix.** While a job runs, the scheduler asks to be called within 100 ms. Time over 100 ms past that is time in which the process stood still, and is charged to nobody: neither to the budget, nor to the plan's measured cost.
Work was back 2.2 s after the same pause.

**Not the same mistake.** A handler that is stuck on a database, or a call in a stalled backend, does hold its core or slot, and is charged in full. The gate cannot tell it from one that computes and never yields,
and a floor on the debt would let those pass `ebb limit`. The proxy's charge ends at `--timeout`.

**Tests.** `TestTimeInWhichTheProcessStoodStillIsNoDebt` and `TestALongJobIsChargedInFullEvenOnceAborted` in `internal/host/sched`.

**Tried first.** A call at every multiple of 100 ms, which also woke busy gates that needed none. That shifted the simulator's events, and `TestTheLimiterKeepsP99WhenClientsAreTheBottleneck` failed with p99 at 1.117 times
the control's. It passes with the events as they were. Nothing here touches the limiter, so that test has no slack: the limiter's weakness is still open.

**Cost.** Up to ten timer events a second, on a gate that has a long job and nothing else to do.
