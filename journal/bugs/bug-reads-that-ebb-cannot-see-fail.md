# A Go plan is served after a failure that passed through nothing of Ebb's (open)

**Found by:** Models, in earlier rounds. It was what [the fixes to the stores' adapters](bug-store-adapters-miss-calls.md) left.

**How it shows:** A plan ignores an error from a Redis subscription that was already open, or the function that it gives to `ebb.Read` returns no error for a failed read. Its partial result is served.

**Cause:** Ebb learns of a read only from a hook or from that function's result.

**Why no fix was built:** These were worked through by reading, and not run.

| Idea | Why not |
|---|---|
| Wrap the connections that baseline dials, and know a plan by the deadline that go-redis sets on them | A plan that gives up does so by a timeout of its own, which is no plan's cutoff. `Channel` reads on another goroutine, with no context at all. |
| Give plans a context that notes who asks for its deadline | `context.WithTimeout` answers for it. |
| Fail every plan in a process that has a subscription | Most subscriptions only invalidate a cache, and no plan touches them. |
| For `ebb.Read`, suspect an empty result | That is what a missing key gives, which must be served. |

A read whose context has ended fails its plan, whatever it returns. The adapters for go-redis, gRPC and HTTP see their store's own errors, so only a function of the user's can hide one.

**Tests:** `TestAFailedReceiveOnAnOpenSubscriptionFailsThePlan` and `TestAReadThatHidesItsOwnErrorFailsItsPlan`, both expected to fail.
