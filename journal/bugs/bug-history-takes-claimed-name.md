# An operator whose certificate had no common name could claim any name

- **Found by:** a tester, which is a model.
- **How it showed:** `ebb stop --who alice` under TLS put `alice` in the history.
- **Cause:** An empty name meant no TLS.
- **Fix:** Every certificate has a name: its common name, first email address, first DNS name or serial number.
- **Test:** `TestEveryCertificateHasAName` in `transport`.
- **Cost:** none.
