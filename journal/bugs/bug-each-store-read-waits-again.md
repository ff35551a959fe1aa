# Each of baseline's reads waited for plans again

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A baseline with five reads in a row had its p99 raised by 19%.

**Cause:** The limit allowed a delay of 12% of p99, as if baseline met it once.

**Fix:** One baseline in 16 counts its round trips to all stores, and the allowance is divided by those. A plan gives up only at the undivided limit, or the few turns that remain would all be wasted. The case has 1.01 to 1.02 times the p99. One window of 16 had 1.20, on shared cores.

**Tests:** `TestABaselinesRoundTripsShareOneAllowance` in internal/control/policy, and `TestAWatchedBaselineReportsItsRoundTripsAndItsQuickestRead` in internal/client.

**Rejected:** Dividing by the square root. A plan that reads without a pause is met at every trip.

**Cost:** The case's plan, whose reads are all over the new limit, is served 0.6 times a second. A Python baseline that was nothing but 20 `GET`s nearly closed its store, since a twentieth of its allowance is less than the client's own noise. An endpoint with `allow_slower_p99` keeps the undivided limit.
