# Long plans get little room in a service with few requests in progress (open)

**Found by:** A model, on rerunning testers' cases.

**How it showed:** A plan of 300 ms, beside a mean of 17 ms, was served to 1% of requests.

**Cause:** [Holds stay under baseline's own peak](bug-held-replies-get-requests-shed.md). A process with no limit looks the same as one whose limit is that peak, until a request meets it.

**What failed:** `bench/patches/room-by-trial.patch` grows the room by trial, up to 20. That case then has 33%. But in `go run -C bench ./holds`, a limit of 14 refuses 16 requests where it refused none, and a pool of 24 with unseen work has 234 times its p99, where it had 1.41 times.

**Test:** `TestAServiceWithNoLimitKeepsItsLongPlans`, expected to fail. A service that [states its room](../room-for-held-replies.md) keeps those plans.
