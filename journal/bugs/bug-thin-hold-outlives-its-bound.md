# In thin traffic, plans counted as held for minutes after they were whole

**Found by** a tester, which is a model, checking [the guard for deep queues](bug-deep-queue-is-never-cut.md), which caused it.

**How it showed.** At 20 requests/s, `ebb status` said that plans were held 90 s after they were whole, and a later slowdown counted as a relapse.

**Cause.** A bound rose by one attempt a second, and was lifted only at 200.

**Fix.** It is also lifted at twice the requests.

**Test.** `TestABoundThatThinTrafficCannotReachIsLifted`.
