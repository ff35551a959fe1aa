# A stopped plan lost its cut if traffic had fallen by a third

**Found by:** A tester, which is a model, at 9ebd6644.

**How it showed:** At the resume it ran at its full rate, and 18 requests failed.

**Cause:** [The first fix](bug-long-reclaim-lifts-cut.md) took any such fall for the end of a burst.

**Fix:** The requests that win the plan are compared with those that there are now.

**Test:** `TestACutOutlastsALongTimeWithNoHosts` in internal/control/governor.
