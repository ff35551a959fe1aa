# Local stages spent a front end's CPU quota

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Under a limit of a quarter of a CPU, the process was throttled about once a second, and p99 doubled.

**Cause:** Stages were offered three quarters of `GOMAXPROCS`, which is at least 2.

**Fix:** They are offered three quarters of the quota. An average is not enough, since two plans in one period spend it. So a stage begins only if its cost fits in what the last 100 ms have left, and `Yield` pauses at 85%. The case was throttled once in two minutes, with the same p99 as its twin.

**Tests:** `TestAStageBeginsOnlyIfTheQuotaHasRoomForIt`, `TestAStageThatOverrunsPausesBeforeTheQuotaIsSpent` and `TestOnlyTheQuotaIsOffered` in internal/client/cores.

**Rejected:** The gate's rule of no work under 1.5 CPUs, which would switch local stages off in small pods.

**Cost:** The case enhances about 1.5% of requests.

**What remains:** The period is taken to be 100 ms. Python and Java do not report a quota.
