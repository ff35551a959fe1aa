# CPU that a plan forwarded to another pool counted as wasted

**Found by** a model, reading the code.

**How it showed.** In a test, a plan forwarded half of its work to a pool that it does not list. Over half of its CPU read as wasted, though every attempt was served.

**Cause.** `Forward` names its stage after the pool. That CPU was first left out of the plan's cost. Once it was counted, only the listed stages' CPU was credited to replies.

**Fix.** Each reply is also credited with forwarded CPU, in the recent proportion.

Prices then still left that CPU out: [see there](bug-forwarded-cpu-has-no-price.md).

**Test.** `TestForwardedCPUThatReachesAReplyIsNotWasted` in `internal/control/policy`.

**Cost.** None. Nothing else was tried.
