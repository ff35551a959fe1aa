# A segment with a no-break space escaped its limit

**Found by:** A tester, which is a model, at 48a21cb, in a later pass.

**How it showed:** 422 of 1,202 requests of a segment at `max_coverage: 0%` were enhanced.

**Cause:** The configuration's no-break spaces become plain ones, and a request's did not.

**Fix:** `spelling.Key` makes them plain too.

**Test:** `TestSpellingsOfOneName` in internal/base/spelling.
