# A handler's wait for `Forward` counted as computing without `Yield`

**Found by** a tester, which is a model. 48a21cb has it too.

**How it showed.** On a gate that served baseline, a handler made one forwarded call of 3 ms. The gate cut its own share to 1/256, and 1.4% of replies were enhanced, against 81%.

**Cause.** Only `Yield` and `Preempted` ended a slice.

**Fix.** `g.Waiting` and every call that Ebb makes for a job end its slice. The next begins when the last of them returns.

**Test.** `TestAJobsWaitsAreNoPartOfASlice` in `gate`.

**Cost.** A handler that computes without `Yield` while another of its goroutines waits for a call is not seen to, as with `Preempted`. Nothing else was tried.
