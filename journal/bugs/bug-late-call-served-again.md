# A plan that returned before its goroutine called was served every time

**Found by:** Models, in earlier rounds. It was a known issue, and [the journal](bug-what-the-sdk-cannot-see.md) said that nothing could be done.

**How it showed:** A plan that left a call to a goroutine, and returned, was labeled enhanced whenever baseline had finished first. The call was then refused as cancelled, and nothing was logged. A gate's handler that forwarded late did the same.

**Cause:** The late call proves that the result lacked its answer, and that proof was thrown away.

**Fix:** `extra.Stragglers`, which clients and gates share.

- The late call is logged with its stack. From then on that function's results are withheld, as `unfinished`, so `ebb explain` quotes the cause.
- The plan still runs, since stopping it would stop the evidence. The ban ends a minute after the last late call, and each relapse makes it four times as long. So a plan that does it often is never served again, and one that does it rarely gets through at most 8 times in two weeks, each time until its call is seen.
- A client holds a plan's first 8 results for up to 20 ms, inside the cutoff. So the usual mistake, a goroutine that nobody waits for, is caught before anything is served, and in `ebbtest` too.

**Tests:** `straggler_test.go`, `TestAHandlerThatHasCalledAfterItsAnswerIsBelievedNoMore`, and `TestABanLastsWhileStragglersComeAndGrowsWithEachRelapse`.

**Cost:** Those 8 holds in each process. A banned plan uses CPU for nothing, as any failing plan does.

**Wrong guesses:** That a sound plan which gives up on a timeout would be lost. One that returns an error is not counted, and one that returns a result without its calls is not sound.
That the ban could go by the plan's name: `TestExtraWorkThroughADispatcher` runs sound and unsound functions under one name, as two endpoints may.

**Left:** The first reply, if its call comes after the hold, and a goroutine that sees its context end and never calls. [A later fix](bug-goroutine-calls-after-the-hold.md) narrowed the first.
