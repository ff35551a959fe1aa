# A Go plan can ignore an error from an open Redis subscription

**Open. A fix was built and not applied**, and is `bench/patches/redis-receives.patch`.

**Found by:** A model, after [the same was fixed in Python](bug-python-open-subscription.md).

**How it shows:** A plan receives on a subscription that baseline opened, drops the error, and is served.

**Cause:** go-redis calls no hook for a receive, and `Subscribe` returns a struct that Ebb never sees.

**Tried:** Under RESP3 each receive first passes its context to the client's processor of pushes. The patch wraps that, and fails a plan whose context arrives there. The test then passes for a single client and a Ring. But:

- The processor is an unexported field with no lock. The race detector reports its change if baseline is reading as `Store` is called, and a torn write there could crash baseline.
- go-redis tests for its own processor's type. With any other it stops looking for pushes on idle connections, and calls client-side caching undefined. So baseline could get stale values.
- A cluster's subscriptions have no processor, and were still served. From reading, so are those under RESP2 and those opened before `Store`.

**Not tried:** Wrapping the connection, which sees the error but not whose read it was. Watching for calls of the context's `Deadline`, which a child with its own timeout does not pass on. No design sees a plan that reads a subscription's `Channel`, which is a plain Go channel.

**Test:** `TestAFailedReceiveOnAnOpenSubscriptionFailsThePlan` is expected to fail.
