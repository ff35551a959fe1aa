# With `--backend http://:8000` every request was reset

- **Found by:** a tester, which is a model, while trying to break a fix.
- **How it showed:** The front said that it was ready, and logged `no IP` at each dial.
- **Cause:** [The check of a backend's address](bug-backend-dialed-off-loopback.md) could not parse one with no host.
- **Fix:** A port alone means 127.0.0.1, for the proxy too.
- **Test:** `TestABackendIsOnThisMachineUnlessAllowedElsewhere` in `transport`.
- **Cost:** none.
