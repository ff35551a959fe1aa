# Excluded requests set the cutoff

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Three requests in 100 had `Exclude` and took 300 ms. The others' p99 went from 40 to 190 ms.

**Cause:** The meter added every request's time to its endpoint.

**Fix:** An excluded request is counted, with its reason and its shard, but its time, its failure and its reads are not. The agent and the front use the same meter.

**Tests:** `TestAnExcludedRequestIsCountedWithoutItsTimeOrItsFailure` in internal/client. Two tests in internal/control/policy had used `Exclude` for measured requests with no plan, and now offer none.

**Cost:** The governor no longer protects an endpoint whose requests are all excluded. To be measured with no extra work, a request should offer no plans.
