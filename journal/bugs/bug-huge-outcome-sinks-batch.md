# One outcome beyond a float sank its batch

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** A POST with `1e309` or `null` among 99 good outcomes got 400.

**Cause:** The batch was decoded into floats in one step.

**Fix:** Such an outcome becomes NaN, which the ledger refuses by itself as `bad_outcome`. So do the `NaN` and `Infinity` that Python writes. A missing outcome, or text, is a mistake in the caller's code and stays 400.

**Test:** `TestOutcomesOverHTTP` in internal/value/ledgerclient.
