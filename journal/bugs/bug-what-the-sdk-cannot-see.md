# Four limits of the SDK

**Found by:** Models, in earlier rounds. docs/guarantees.md and docs/sdk.md state them. Each part that stands has a test that is expected to fail.

## A partial result that Ebb cannot see

A plan returns before a goroutine of its own has made its call, or drops an answer, and is served.

**Fixed:** Every call that Ebb makes or refuses counts, in a gate's handler too: see [Forward](bug-forward-error-ignored.md), [refusals](bug-refused-call-does-not-fail-plan.md) and [interceptors](bug-interceptor-hides-error.md).

**Why the rest cannot be:** Take a plan that hands a task to a pool of workers and returns, and one that has no such task. Until the task calls, they have made the same calls and started no goroutine.
The second must be served, and the call may come after any wait. Likewise, a plan that drops an answer by mistake makes the same calls as one that drops it by design.

| Idea | Why not |
|---|---|
| Require a call to every configured stage | One missing call of several to a stage passes. Plans that skip a stage, or forward to it, would fail. |
| Look for goroutines that the plan started, by their profiler labels | It misses a pool of workers. It would fail plans whose goroutine has signalled and not yet ended, and it stops the world for each reply. |

The second [was built for a first run, and undone](bug-goroutine-calls-after-the-hold.md). [A plan that has been seen to do it is no longer served](bug-late-call-served-again.md). `Split` has no such gap. **Test:** `TestAPlanThatReturnsBeforeAWorkerHasCalledIsNotServed`.

## A read that hides its own error

The function that a plan gives to `ebb.Read` meets an error, and returns a partial value and no error.

**Why it cannot be fixed:** Take one function that tries a local copy, finds none and rightly returns an empty list, and another that does the same by mistake. They can be the same code, with the same system calls and the same result, and only their authors' intent differs.
The first must be served, and Ebb sees only the call and its return. Tracing failed system calls would not part them either, and an error in a store's reply is no failed call.
The adapters have no such gap, since they stand between the function and its store, and [judge an answer before a hook can hide it](bug-plan-skips-redis-hooks.md). **Test:** `TestAReadThatHidesItsOwnErrorFailsItsPlan`.

## A plan that ends the process

**Fixed:** A panic in an interceptor, a codec or a `Check` ended the process if the call was made on a goroutine of the plan's own. Each call contains it and fails the plan. `TestAPanicInsideACallIsContainedOnAnyGoroutine` shows that.

**Why the rest cannot be:** Go recovers a panic only on the goroutine that raised it, and Ebb has no frame on one that the plan starts. Running out of memory is fatal, with no limit by goroutine.
Only another process would contain those, and a plan is a closure over the request. `ebb front` runs no code of the user's.
Nor can the next process be warned safely. The dying one could leave its crash in a file (`debug.SetCrashOutput`), but that setting is the program's own, a new pod has no such file, and a pool's worker bears no mark of the plan. A dispatcher sees only a connection that ends, as at any kill.
**Test:** `TestAPanicOnAPlansOwnGoroutineIsContained`.

## A caller that times out on a held reply

**Why it cannot be fixed:** A request shows neither a timeout that its caller did not send, nor how far away the caller is. The socket's round trip is only that of the last hop.
For any hold there is a caller whose baseline reply would have arrived with less than that to spare. Only never holding a reply is safe for all, and that ends nearly all extra work.
A service that knows more says so in `Request.Deadline` or `max_added_wait`. **Test:** `TestAHeldReplyReachesACallerWhoIsOverHalfItsTimeoutAway` in internal/client.
