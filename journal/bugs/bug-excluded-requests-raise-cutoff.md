# Excluded requests set the cutoff

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** Three requests in 100 had `Exclude` and took 300 ms. The others' p99 went from 40 to 190 ms.

**Cause:** The meter added every request's time to its endpoint.

**Fix:** Excluded requests are measured as an endpoint of their own, such as `home(excluded)`, and are left out of the client's own tail. The agent and the front use the same meter.

**Tests:** `TestAnExcludedRequestIsMeasuredApartFromItsEndpoint` in internal/client, and `TestAnExcludedRequestIsNotInItsClientsOwnTail` in choose. Two tests in internal/control/policy had used `Exclude` for an endpoint's own requests with no plan, and now offer none.

**What failed:** [Not measuring them at all](bug-excluded-requests-fail-for-good.md).
