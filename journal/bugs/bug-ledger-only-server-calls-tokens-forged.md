# A server with no `--controllers` called tokens of a new key forged

**Found by:** A tester, which is a model. The fix for [new-key-tokens-forged](bug-new-key-tokens-forged.md) had missed it.

**Cause:** With nobody to ask for the key, it sent the entries again at once, and passed the refusal on.

**Fix:** The leader then waits 1.5 s, in which every relay sends its key. If none has, the answer is an error to retry.

**Test:** `TestWithNoControllerToAskATokenIsForgedOnlyOnceRelaysHaveSentTheirKey` in internal/value/ledger.

**Cost:** on such a server, a batch with a forged token takes 1.5 s longer, and gets 503 while no relay has a key.
