# A Python plan could use baseline's open Redis subscription

**Found by:** Models, in earlier rounds. The guarantees stated it.

**How it showed:** A plan's `get_message` on a subscription that baseline had opened took baseline's message, with no turn, and its errors did not fail the plan.

**Cause:** Only the call of `pubsub()` was refused.

**Fix:** The objects from `pubsub()`, `monitor()` and `client()` refuse plans too.

**Left:** Code that catches its store's error inside `with ebb.read` is served. The block then ends as it does after a miss in a cache, or after a retry that worked. Tracing every caught exception would fail sound plans, since clients catch their own. Tracing only the block's own frame would miss a helper that catches the error, and a client that returns it as a value. No fix is possible, since only the service knows whether a value is the store's answer or a default. `ebb.redis.store` sees each command's error, and the agent sees each HTTP call's end, so this is only for other stores.

**Tests:** `test_an_open_subscription_fails_a_plan_that_uses_it`. `test_a_read_that_hides_its_own_error_fails_its_plan` is expected to fail.
