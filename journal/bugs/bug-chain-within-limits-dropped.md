# A chain within the size limits was dropped as late

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A reply of 2.05 MiB and a later call of 2.05 MiB ended as `late`, 30 times of 30, with no error.

**Cause:** The dispatcher held a call and all earlier replies to the limit of one job, whether or not they were sent.

**Fix:** A job gets only the replies that it carries from. If those would not fit beside the call, the dispatcher fills in the fields itself. A size that is really over a limit fails the plan, with an error that names it.

**Test:** `TestAChainsCallsAndRepliesAreLimitedApart` in internal/dispatch.
