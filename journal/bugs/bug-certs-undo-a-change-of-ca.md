# `ebb certs` undid a change of CA

**Found by:** A model, by reading. It repeats with the command alone.

**How it showed:** The manual says to put both CAs in every `ca.crt`, and then to reissue. Reissuing left only the signing CA in each holder's `ca.crt`, so that holder would close its connections to peers that still had old certificates.
If the CA's own `ca.crt` named the old CA first, the command failed with "private key does not match public key".

**Cause:** `Issue` always wrote the one certificate, and `Open` tried the key on the first alone.

**Fix:** A `ca.crt` that holds the signing CA is left alone. Any other gets all the certificates of the CA's own `ca.crt`. The key may belong to any of those.

**Not chosen:** Always adding to what is there. Whoever deletes a CA and runs the command again would go on trusting the old one.

**Test:** `TestAChangeOfCAKeepsBothInEveryFolder` in internal/ops/trialca.

**Cost:** None.
