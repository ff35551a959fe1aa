# A ledger that went back to 0.4 refused long encrypted tokens for good

**Found by:** A tester, which is a model, trying the encryption of tokens.

**How it showed:** With three names of 128 bytes a token has 615 characters. After a rollback, `Record` returned "malformed token" for each, and did not try again.

**Cause:** Version 0.4 reads at most 594 characters, and its refusal is final.

**Fix:** The ledger's client takes `malformed` for `foreign` if it can read the token itself. That needs an SDK, relay or server of 0.5 on the way.

**Test:** `TestATokenThatIsTooLongForAnOldLedgerIsSentAgain`.
