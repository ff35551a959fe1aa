# A few large hints gave sure effects that did not exist

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** With 3% of requests hinted 1,000 times higher, 74 of 100 intervals held the true 0.

**Cause:** The baseline curve's slope was fitted to a few held-out requests, taken as exact, and multiplied by the treated arm's large hints.

**Fix:** The estimate is made with the slope and without. The slope is used only if it leaves both arms quieter, where the held-out arm is judged by the treated one's residuals too. Deleting it would have cost precision where hints do predict outcomes.

**Test:** The row with `LargeHints` of `TestPrintedIntervalsHoldTheTruthForEveryKindOfOutcome` in internal/value/uplift. 250 of 391 held before, and 375 after.
