# A replica that requests under one CPU uses one core, whatever its limit

**Found by:** A tester, which is a model, by reading [the fix for small requests](bug-small-request-under-a-limit.md), which caused it.

**How it showed:** Against cgroup files, a request of half a CPU under a limit of four gives one core. A replica that serves no baseline had four. It costs only harvest, and `Cores` overrides it.

**Cause:** The gate says "no extra work beside baseline" by counting one core and keeping that free.

**Fix:** The gate has two sizes, one by its request and one by its limit. It gives the scheduler the second while its lease says that it is opportunistic and it has had no baseline call lately, and the first from the moment that it sees one. No real pod was tried.

**Rejected, by reading:** Counting the limit's cores and keeping them all free. The scheduler's count of spare time, and its resizing, assume that at most one is kept.

**Test:** `TestAReplicaThatRequestsUnderOneCPUHasTheCoresOfItsLimit` in `gate`, which was expected to fail. It now asks a gate, with a lease and a baseline call, and not only its configuration.
