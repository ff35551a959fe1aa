# Replicas that were away for 100 s lifted a cut

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** On their return the plan ran at its full rate, and baselines failed.

**Cause:** A cut ends after 75 s with too few requests to test it. That is meant for a burst that is over, but a plan that could not run looked the same.

**Fix:** That takes a day while next to no request wins the plan though traffic is as it was, or while there are no requests or reports at all.

**Test:** `TestACutOutlastsALongTimeWithNoHosts` in internal/control/governor.
