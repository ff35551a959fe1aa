# Excluded requests used up the limit of 64 endpoints

**Found by:** A developer, which is a model, by reading [an earlier fix](bug-excluded-requests-raise-cutoff.md).

**How it showed:** In a test, a service whose 64 endpoints all had excluded requests kept only half of them.

**Cause:** `NAME(excluded)` took a place in the same tables.

**Fix:** Reports have 64 places for each kind. The leader measures no cutoff for excluded requests, and its governor still watches them.

**Test:** `TestExcludedRequestsTakeNoEndpointsPlace`. **Cost:** such a service's reports are up to twice as large.
