# A job paused while it held a lock kept baseline waiting until its cutoff

**Found by** a tester, which is a model.

**How it showed.** A handler computed and yielded under a mutex. Baseline's p99 rose from 88 to 141 ms, on an idle core.

**Cause.** Baseline's arrival paused the job, baseline waited for the lock, and a waiting call still counted as using the core.

**The race.** `ebb lab sim steady --pairs 1 --no-more-pairs`, which has no locks:

| Design | Harvest | Enhanced by the plan that fans out | p99 over the control's |
|---|---|---|---|
| Never pause: end a job that loses its core (`bench/pauses/never-pause.patch`) | 0.565 | 0.5% | 1.006 |
| Pause, and notice stalls | 0.664 | 8.3% | 1.013 |

**Fix.** The second. While a job is paused, the scheduler compares the core-time that baseline holds with the CPU time that the process uses. If baseline is idle for longer than it is by itself, the paused jobs are ended.
Each such stall costs 200 baseline calls for each call in flight, and while that is owed, the first design applies. So stalls stay beyond p99, whatever is shared: a mutex, a semaphore, a `sync.Once`.
The tester's case gives 87 ms with no extra work and 88 ms with it, and three requests in four are still enhanced.

**Rejected on paper.** Going by time alone, a stall must last several times as long as a call to be certain, which is longer than the cutoff of a service that is mostly that call.
Ending jobs whenever the process idles would end them on every server that waits outside `Waiting`.

**Left.** [Other goroutines hid the stall, and so did a gate's first call](bug-background-cpu-hides-stall.md). A job that holds a lock while it has a core of its own delays baseline as any call would.

**Tests.** `TestAPausedJobLetsGoOfALockThatBaselineWants` in `gate`; `TestStallsBehindPausedJobsStayBeyondP99` and `TestJobsOutliveBaselineThatIsNotStuck` in `internal/host/sched`.

**Cost.** One `getrusage` when a pause begins, and one every 2 ms of it. The simulator's baseline always computes, so it does not show jobs that are ended because a neighbor took the core. On real processes, the tester's case without its mutex ended none of 3,807 jobs.
`ebb lab run steady --hosts 10 --work timed --pairs 1 --no-more-pairs --duration 45`, on four cores of a VM that was losing time to its hypervisor, harvested 0.217 and 0.585 with the check, 0.456 with it switched off,
and 0.509 at 48a21cb. In the worst run the replicas, which never pause for baseline, lost most of their work too. Those runs are too noisy to give the cost.
