# A handler with more goroutines than cores still left baseline unread

**Found by** a tester, which is a model, checking [an earlier fix](bug-parallel-handler-slows-baseline.md).

**How it showed.** A two-core server scored on four goroutines, each of which called `Yield`. Baseline's p99 was 1.5 to 3 times that with no extra work.

**Cause.** A poll parks one goroutine, and happens once a processor has nothing to run. The spare goroutines kept the queue from ever emptying, so sockets were read every 10 ms.

**Fix.** While a poll is under way, extra work's other goroutines wait for it in `Yield`. Baseline's never do.

| The tester's script, one run each | p99 ratio before | After | Enhanced, before and after |
|---|---|---|---|
| 2 cores, 4 goroutines | 3.05 | 0.94 | 395, 414 |
| 2 cores, 2 goroutines | 1.09 | 1.14 | 461, 455 |
| 2 cores, 16 goroutines | | 1.04 | 458 |
| 1 core, 2 goroutines | | 0.93 | 445 |

In the second row p99 with extra work was 3.2 ms before and 3.1 after, so it is the control that moved. At 3 ms, a tenth is within these runs' noise.

**Test.** `TestAJobWithMoreGoroutinesThanProcessorsLetsAPollEnd` in `gate`.

**Cost.** One atomic read in each `Yield` of extra work. A message still waits for one slice of each goroutine, spread over the cores. Nothing else was tried.
