# A leader that heard no relay advised no cores

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The advice went from 4 to 0 while traffic was steady.

**Cause:** No reports were taken for no requests.

**Fix:** Demand is drawn only while relays are heard, and silence counts only once they have been heard for 10 s.

**Test:** `TestSilenceLowersTheAdviceOnlyWhileRelaysAreHeard` in internal/control/services.
