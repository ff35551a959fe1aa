# A forwarded call that ran out of time counted against the gate that made it

**Found by:** A model, from one failure of `TestAReplyComesFromOneVersionDuringARollOut` under the race detector, with eight clusters on four cores.

**How it showed:** The plan failed with a bare `context deadline exceeded`, long before its cutoff of 20 s. By reading, the forwarded call had reached the end of its lease or of its job's time.

**Cause:** `Forward` explained an attempt that the dispatcher ended, and marked it as no fault of the calling gate. It did neither for one that its own cutoff ended.

**Fix:** It does for both. The code stays `DeadlineExceeded`. The tests' helper, which tries a late plan again, now does so for a plan whose forwarded call was late.

**Test:** `TestAForwardedCallThatRunsOutOfTimeIsNotItsCallersFault` in `internal/client`.
