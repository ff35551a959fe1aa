# A dark plan took nearly all requests from a live one

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** The live plan fell from 35% of requests to 1%.

**Cause:** A dark plan is never measured, so it kept the value 1, and its demand set the price that both paid.

**Fix:** Where both use a pool, a cap or a segment's coverage, only live plans count towards its price. A toll keeps dark plans to what is left, or to 3%.

**Test:** `TestADarkPlanTakesNothingFromALiveOne` in internal/control/services.

**Cost:** A toll holds everywhere, so a dark plan is kept to what its fullest zone or segment allows.
