# A controller that started behind the last prune had every outcome refused

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** 200 of 200 got `past_horizon`.

**Cause:** Tokens fell back to the time since the start, which was as far behind.

**Fix:** That reckoning then starts again from the prune's time, and runs on.

**Test:** `TestTokensAreDatedAfterAPruneThoughTheClockBeganBehindIt`.

**Left:** tokens from before the leader first hears the ledger, usually a second's worth.
