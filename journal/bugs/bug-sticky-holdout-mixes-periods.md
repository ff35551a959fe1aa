# A change of `user_holdout` turned drift into an effect

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** The holdout went from 2% to 10% and the mean outcome from 1 to 1.3. A plan that did nothing showed -0.10.

**Cause:** The holdout's mean was mostly of the later time, and the others' of both.

**Fix:** The two are compared within periods of about 100 requests, and the periods are weighted by their precision. The interval is the pooled one, widened by the precision that this loses.

**Test:** `TestAChangeOfTheStickyShareDoesNotTurnDriftIntoAnEffect` in internal/value/uplift.

**Not chosen:** starting at the last change in the configuration's history. That drops data, and fails for a restored backup or with no controller.

**Cost:** up to 80 MB more for a report.
