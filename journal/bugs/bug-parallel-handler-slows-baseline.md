# A handler that computed on several goroutines slowed baseline

**Found by** a tester, which is a model. 48a21cb has it too.

**How it showed.** A two-core server scored on two goroutines, each of which called `Yield`. Baseline's p99 was 2 to 5 times that with no extra work, and nothing cut back.

**Cause.** `Yield` polled the network only if jobs and calls were as many as the processors. One job filled both, so a baseline call lay unread for up to 10 ms, before the gate could time it.

**Fix.** `Yield` also asks the runtime how many goroutines are running, once in each interval between polls. In the tester's script the ratio was then 1.06.

**Test.** `TestAJobWhoseGoroutinesFillEveryProcessorPolls` in `gate`.

**Cost.** One reading of `runtime/metrics` every 80 µs in the process, while extra work computes. Such a job is still charged for one core.

**Rejected, and not built.** Having a job's goroutines take turns in `Yield`: one that ends or blocks never gives its turn back. Counting threads: goroutines move between them, and polling moves them more.
