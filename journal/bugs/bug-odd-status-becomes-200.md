# An HTTP status of 0 or 101 became 200

**Found by:** A model, in a review of the code. A tester, which is a model, showed it at 48a21cb.

**How it showed:** `http.Error(w, text, 0)` was served as an enhanced reply with the error's text.

**Cause:** The recorder took every code under 200 for an interim one.

**Fix:** Only 100 and 102 to 199 are interim. Any other code is final, and one under 200 fails the call. The proxy uses the same recorder. `ebbhttp.Stage` refuses such a status too.

**Test:** `TestAStatusUnder200IsNoAnswer` in ebbhttp.
