# A Java plan that raced a step against a timer was served with its fallback

**Found by** a tester, which is a model.

**Cause.** The abandoned step ended before the plan did, so nothing was unfinished. A step's future noticed timeouts, but not `applyToEither` and its like.

**Fix.** All nine of those methods fail the plan. `testAPlanThatStopsWaitingFailsEvenIfTheAnswerComesBeforeItsEnd` has one of each kind.

**What is left.** A timeout on a future that began elsewhere, as with `supplyAsync(...).thenCompose(...)`, does nothing to the step that waiting does not do. The same holds for `asyncio.wait` in Python.
Failing a plan whose `isDone` returns false was built and removed, since code that goes on to wait may ask that first.

**Since then,** [one rule](../a-plan-takes-every-step.md) has replaced these detections and their test.
