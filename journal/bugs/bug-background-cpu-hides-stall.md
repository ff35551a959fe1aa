# Other goroutines hid a stall behind a paused job

**Found by** a tester, which is a model, while trying to break [the fix for such stalls](bug-yield-under-a-lock.md).

**How it showed.** That case's server, with one goroutine that only computes: p99 was 88 ms with no extra work, and 136 ms with it.

**Cause.** The only sign of a stall was CPU time that the process did not use. Two more holes were on the same ground. Nothing was judged until a baseline call had ended.
And each `Waiting` earned the credit of a whole call, so with three waits a call, stalls could meet one call in 50.

**Fix.** The gate also goes by baseline's own times, as the proxy does. It keeps the p99 of the last 1,000 calls that met no pause.

- A call during which a paused job ended, and which took over 1.05 times that, is charged as a stall.
- A pause in which no call ends for twice as long is one too, and ends the paused jobs.
- Until a call has ended, a job that loses its core to baseline is ended and not paused.
- Only whole calls earn credit.

The case then gives 88 ms with and without extra work, and three requests in four are enhanced.

**Rejected on paper.** Subtracting the usual background, since on one core it takes whatever is idle. Counting baseline's `Yield` calls, since a call that only reads under the lock makes none.
Go's own figure for time spent on mutexes, since it is sampled, and misses channels.

**Tests.** `TestOtherGoroutinesHideNoStall`, `TestAJobThatLostItsCoreToAnotherIsNoStall` and `TestBaselinesOwnTailEndsFewPauses` in `internal/host/sched`; `TestALockIsLetGoWhateverElseComputesAndFromTheFirstCall` in `gate`.
The gate's older tests pause a job during the very first call, so their gate is first told of one slow call.

**Cost.** Some calls are late by themselves, and are charged too. With no lock, exponential call times and every call meeting a job, 5% fewer jobs survive their pause if they are due in 1 s, and 36% fewer if they are due at about baseline's p99
(`go test ./internal/host/sched -run OwnTail -v`). The simulator does not time calls, so it shows none of this; never pausing at all costs it 15% of its harvest. A baseline call of over 1 ms pays for a send on a channel.
