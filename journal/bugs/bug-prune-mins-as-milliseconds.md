# `--before 30mins` meant 30 milliseconds

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** A prune deleted every record.

**Cause:** The fix for `prune-months-as-minutes` replaced `min` with `m` anywhere in the text.

**Fix:** Only a final `min` is a unit, and a period under a second is refused.

**Test:** `TestAPeriodThatCouldMeanTwoThingsIsRefused` in cmd/ebb.
