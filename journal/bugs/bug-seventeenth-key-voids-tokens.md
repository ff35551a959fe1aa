# After 16 further imports, the first source's tokens were refused

**Found by:** A tester, which is a model.

**How it showed:** Every import exited 0, and a token that was a minute old got 503.

**Cause:** The ledger kept 16 signing keys and dropped the oldest.

**Fix:** It keeps 1,024, and refuses an import that would pass that. A member of 0.4 keeps 16 until it is upgraded.

**Tests:** `TestNoImportVoidsAnEarlierSourcesTokens`.
