# Plans that were off slowed a live plan's return

**Found by** a tester, which is a model, checking [the guard for deep queues](bug-deep-queue-is-never-cut.md).

**How it showed.** After one slow spell of 9 s, a plan had 17% of requests a minute later, where it had had 84%.

**Cause.** The pace at which bounds rise was shared among all plans in the configuration.

**Fix.** Only plans that have a bound share it.

**Test.** `TestPlansThatAreOffDoNotSlowAReturnFromAHold`.
