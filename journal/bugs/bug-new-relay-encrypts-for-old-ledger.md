# A new relay had tokens encrypted while a ledger node was of 0.4

**Found by:** A model, by reading. It was not shown on real processes.

**How it could show:** A ledger leader of 0.4 answers `foreign` to such a token, so `Record` would fail for it until the upgrade was over.

**Cause:** A relay took the ledger for new until its first batch was answered. A new leader also says so for its first second, before it has asked the other members.

**Fix:** A relay asks all the ledger's nodes before it accepts a peer. Once it knows of an old one, it believes a leader's word to the contrary only after asking them again.

**Cost:** a silent ledger node delays a relay's start by 250 ms. It is then taken for new, so that a dead node does not expose tokens.

**Test:** `TestNoTokenIsEncryptedWhileAnyNodeIsOld`.
