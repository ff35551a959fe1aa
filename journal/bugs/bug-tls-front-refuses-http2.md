# Under TLS the front refused HTTP/2 callers of an HTTP backend

- **Found by:** a tester, which is a model.
- **How it showed:** With `--certs` and `--backend http://...`, Node's `http2` failed its handshake with "no application protocol".
- **Cause:** The front offered one protocol for each scheme, though it reads both.
- **Fix:** It offers both, as the proxy does. The scheme's own comes first, so a caller that offers both gets what it got before.
- **Test:** `TestUnderTLSAFrontTakesEitherVersionOfHTTP` in `cmd/ebb`.

**A lead that did not repeat.** One run under TLS was reported to have lost 71 HTTP/2 calls to `PROTOCOL_ERROR`. Its script and log were not found. Go's and Node's clients then made 216,000 calls to Go's and Node's servers through a front under TLS,
with plans, cancellations, bodies of up to 100 KB, short sessions and a limit of 32 streams. None got that error. Go's client had 34 refused at that limit, and 15 in 165,000 calls with no front.
