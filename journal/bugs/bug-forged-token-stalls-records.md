# One client's forged tokens failed another's records

**Found by:** A tester, which is a model, while trying to break the fix that caused it.

**How it showed:** With the controllers down, 69 to 89% of a sound client's calls failed.

**Cause:** The fix for `new-key-tokens-forged` had a relay wait 2 s for the controllers in each batch that held a forged token.

**Fix:** A relay asks nobody. With the key it passes `forged` on, and without it leaves only those entries unanswered.

**Test:** `TestARelayWithNoKeyAnswersAllButTheTokensInDoubt` in internal/control/relay.
