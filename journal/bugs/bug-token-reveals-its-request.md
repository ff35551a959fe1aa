# A token reveals its request to whoever holds it

**Found by:** Reading, by a model.

**How it showed:** The segment, hints and feature bins can be read with no key.

**Cause:** Tokens are signed, and not encrypted.

**Fix:** None yet, for lack of time. Clients of 0.4 parse a token before they send its outcome, and refuse another format. So a sealed token must parse as an old one, and be issued only once every ledger node can open it.

**Test:** `TestATokenRevealsNothingOfItsRequest` is expected to fail.
