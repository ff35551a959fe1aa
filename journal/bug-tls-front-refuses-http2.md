# Under TLS the front refused HTTP/2 callers of an HTTP backend

- **Found by:** a tester, which is a model.
- **How it showed:** With `--certs` and `--backend http://...`, Node's `http2` failed its handshake with "no application protocol".
- **Cause:** The front offered one protocol for each scheme, though it reads both.
- **Fix:** It offers both, as the proxy does. The scheme's own comes first, so a caller that offers both gets what it got before.
- **Test:** `TestUnderTLSAFrontTakesEitherVersionOfHTTP` in `cmd/ebb`.
