# A handler that detaches a few fills loses nearly all of its plan's coverage (open)

**Found by** a tester, which is a model.

**How it shows.** 3% of a gate's jobs fill a cache on `context.WithoutCancel`, through `ebbgrpc.Client`. From 0.2 to 5.3% of replies are enhanced, where the ration allows about 28%. Baseline is unharmed, and `ebb explain` names the cause.

**Cause.** [The ration](bug-detached-fill-fails-baseline.md) fails the jobs that it holds back. Clients complain, the gate rests, and the debt, which falls only with starts, stays.

**Why it is open.** There was no time, and nothing was tried. The scheduler should refuse such a job, with the debt fading by time. The ration stays, since the bug before it failed baseline. A fill on `context.Background()` gets 85%.

**Test.** `TestARationedJobIsRefusedAndNotFailed` in `gate`, expected to fail.
