# A Java plan that gives up on its own job is served in part (partly open)

**Found by:** A model, which looked for [Python's bug](bug-timed-out-queued-job-served-in-part.md) in Java.

**How it showed:** In a test, a plan handed its scope to a job and returned before that had begun a step. It was reported as whole, every time.

**Cause:** Ebb sees a plan's steps, and not the executors that it uses.

**Fix:** [Go's](bug-late-call-served-again.md): a step that begins after a return that seemed whole is logged with its stack, and the plan is no longer run for that endpoint in that process.

**Left:** The replies before that step, a job that is cancelled and never calls, and one whose step ends between the plan's timeout and its return. Java's library cannot be wrapped as Python's is. Refusing all steps on other threads would end the plans that wait for them, and would still serve the first reply whose job never ran.

**Why no fix is possible:** Take a plan that hands its scope to a job which stays queued, and returns a default. Take another that finds nothing to score, and returns. Neither calls its scope, so the client and the agent see the same of both, and only the second is whole. Requiring a call to each declared stage would refuse the second, and would miss a plan that gave up on one call of two. Asking the collector whether the scope is still reachable takes a full collection for each reply, and misses a job that was cancelled.

**Tests:** `testAPlanWhoseJobHasBegunAStepAfterItsReturnIsNotServedAgain`. `testAPlanThatGivesUpOnAQueuedJobIsNotServed` is expected to fail.
