# A replica that requests under one CPU uses one core, whatever its limit

**Found by:** A tester, which is a model, by reading [the fix for small requests](bug-small-request-under-a-limit.md), which caused it.

**How it showed:** Against cgroup files, a request of half a CPU under a limit of four gives one core. A replica that serves no baseline had four. It costs only harvest, and `Cores` overrides it.

**Cause:** The gate says "no extra work beside baseline" by counting one core and keeping that free.

**Open:** `TestAReplicaThatRequestsUnderOneCPUHasTheCoresOfItsLimit` in `gate` is expected to fail. The fix is to count the limit's cores and keep them all free. It was not tried: the scheduler's count of spare time, and its resizing, assume that at most one is kept.
