# Tokens under a new key were called forged

**Found by:** A tester, which is a model, at 48a21cb.

**How it showed:** After the controllers were made anew, outcomes posted at once got the final refusal `forged`. Its other half, `new-ledger-never-gets-key`, was found later: a ledger that was made anew during a stop answered 503 for good.

**Cause:** The ledger learned a key only from a relay, once, and a token does not name its key.

**Fix:** Before it passes `forged` on, the HTTP port asks the leading controller for the key, and sends those entries again with it. With no controller, it answers with an error to retry. A relay that has no key yet leaves those entries unanswered. Relays teach the key every second.

**Test:** `TestATokenIsForgedOnlyIfTheControllersKeyIsNotItsKey` in internal/value/ledger.

**Not built:** handing out a key only once the ledger has it. A new cluster would then issue no tokens while its ledger was down.

**Cost:** while no controller leads, an HTTP batch with a forged token gets 503, though its other entries are stored.
