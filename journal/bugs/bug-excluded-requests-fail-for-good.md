# Excluded requests lost the governor's protection

**Found by:** A tester, which is a model, in a fix for 0.5.

**How it showed:** A plan overloaded a database, and a quarter of the checkouts failed for good. Those set `Exclude`.

**Cause:** [The first fix for their effect on cutoffs](bug-excluded-requests-raise-cutoff.md) dropped their times and failures.

**Fix:** They count as an endpoint of their own, which the governor and the stores protect like any other.

**Tests:** `TestAnExcludedRequestIsMeasuredApartFromItsEndpoint` in internal/client.

**Cost:** That endpoint counts toward a service's limit on endpoints.
