# A handler that detached a few fills lost nearly all of its plan's coverage

**Found by** a tester, which is a model.

**How it showed.** 3% of a gate's jobs filled a cache on `context.WithoutCancel`, through `ebbgrpc.Client`. From 0.2 to 5.3% of replies were enhanced, where the ration allows about 28%. Baseline was unharmed.

**Cause.** [The ration](bug-detached-fill-fails-baseline.md) failed the jobs that it held back. Clients complained, the gate rested, and the debt, which falls only with starts, stayed.

**Fix.** The scheduler asks the ration as a job is about to start, and refuses it as it would for a cap. The tester's script then had 30.5% enhanced, in one run.

**Test.** `TestARationedJobIsRefusedAndNotFailed` in `gate`. `TestJobsThatKeepDetachingCallsAreRationed` takes a refusal as well as a failure for a job that did not succeed.

**Cost.** A rationed request reads `late`, as one that a cap refuses does. `ebb explain` still quotes the error of the jobs that made the call.

**Wrong guess.** That the debt would have to fade with time. Refusals count as starts, which is enough.
