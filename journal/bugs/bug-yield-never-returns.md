# `Yield` blocked for ever once a paused job had ended

**Found by** a tester, which is a model.

**How it showed.** A `singleflight` fill on `context.WithoutCancel(ctx)` called `Yield`. Its job was paused and then ended, and every later baseline call for that key timed out, until a restart.

**Cause.** `Yield` waited for the job's next turn or for the context that it was given. Ending a job cancelled only the job's own context, and gave it no next turn.

**Fix.** A job that is aborted or returns enters a last turn, in which nothing blocks. That also wakes a handler that waits on `Preempted`, and frees one that waits for such a goroutine, which would have held up `Drain` and `ebb stop --wait`.

`Yield` returns only the given context's error, so detached work runs on. That is meant: `singleflight` would hand any error to the baseline calls that share the fill, and pausing it would stall them.

A review, also by a model, found that `Yield` in a plan always returned nil, so a loop that relied on it outlived the cutoff. It returns the plan's error.

**Tests.** `TestDetachedWorkRunsOnOnceItsPausedJobHasEnded`, `TestAJobThatIsEndedWhileItWaitsIsPreempted` and `TestYieldEndsAPlanAndNeverBaseline` in `gate`.

**Cost.** A detached computation may finish beside baseline. Baseline's `Yield` reads its context's error.
