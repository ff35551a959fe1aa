# `ebb ledger keys` printed one key of a file with CR line ends

**Found by:** A tester, which is a model.

**How it showed:** Three tokens gave one key, and exit status 0.

**Cause:** Lines were split only at LF, and base64 skips CR.

**Fix:** A lone CR ends a line too.

**Tests:** `TestEachTokenGetsItsKeyWhateverEndsItsLine`.
