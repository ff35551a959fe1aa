# Another service's burst made a segment choose its requests at random

**Found by:** A tester, which is a model. It came with [the fix for older SDKs](bug-skip-frees-old-sdk-from-max-coverage.md).

**How it showed:** For 90 s, 9% of the most valuable requests of a segment with a `max_coverage` attempted their plan, where 98% had.

**Cause:** Any plan's skip took the bar from every segment.

**Fix:** It takes it only from segments whose requests offer that plan. The script then read 96%.

**Test:** `TestALullLeavesASegmentThatDoesNotOfferThePlanItsBestRequests`.

**Cost:** Those segments still choose at random, in a lull while the plan grows.
