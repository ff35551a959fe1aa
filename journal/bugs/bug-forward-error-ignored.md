# A failed `Forward` call did not fail its plan

**Found by:** Two testers, which are models, at 48a21cb: as `forward-error-ignored` and as `forward-in-plan-partial-enhanced`.

**How it showed:** Code that leaves out a failed answer was served as enhanced, from a plan and from a gate's handler alike.

**Cause:** `Forward` made an attempt of its own, and failed only that. A gate's job had no notion of its calls.

**Fix:** The mark on a context of extra work names the `extra.Work` that it belongs to: a plan's scope or a gate's job. `Forward` runs inside that work's `Track`. So an error, or a call in progress at the return, fails it. A forwarded call that the dispatcher turns down says why, where it said "context canceled".

**Test:** `TestExtraWorkThroughADispatcher`, "a handler cannot pass off a call that failed", and `TestAPlanThatReturnsDuringAForwardedCallIsNotServed`.

**Elsewhere:** A call forwarded from a plan had no value. It has the plan's, and draws on the caps of the stages that use its pool.

**Cost:** A handler cannot treat a forwarded call as optional, or race two and drop one. The client blames the handler's gate for the failed job, as it does for any error.
